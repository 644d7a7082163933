#!/usr/bin/python3
"""K26, P18: a rate limit that is equal on all links between nodes must move no lease.

Four channels of 1 Mbit/s run for 12 s over links of 800 kbit/s. The control's have 100 Mbit/s.
"""

import itertools
import subprocess
import time

from harness import run_reproduction, wait_until

CHANNELS = [f"match{index}" for index in range(4)]


def limit_links(nodes, rate):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, (source, target) in enumerate(itertools.permutations(nodes, 2), 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {rate} quantum 1500",
            f"qdisc add dev lo parent 1:{index} bfifo limit 100000",
            f"filter add dev lo parent 1: protocol ip u32 match ip src {source['host']}"
            f" match ip dst {target['host']} flowid 1:{index}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    for channel in CHANNELS:
        key = cluster.create_channel(channel, codec="synthetic")["stream_key"]
        cluster.start_process([cluster.vmesh, "publish", channel, "--key", key, "--bitrate",
                               "1000000", "--duration", "120s", "--dir", cluster.cluster_directory])
    wait_until(lambda: min(map(cluster.get_last_sequence, CHANNELS)) >= 1, 60, "segment 1")
    start_time_ms = time.time() * 1000
    limit_links(cluster.nodes, "100mbit" if is_control else "800kbit")
    time.sleep(12)
    subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)
    time.sleep(3)
    moves = [
        f"{channel}/{change['rendition']}:{change['cause']}"
        for channel in CHANNELS
        for change in cluster.get_channel(channel)["epoch_changes"]
        if change["unix_time_ms"] > start_time_ms and change["holder"] != change["previous_holder"]
    ]
    return not moves, "no move", f"{len(moves)} moves: {moves}"


run_reproduction(reproduce)
