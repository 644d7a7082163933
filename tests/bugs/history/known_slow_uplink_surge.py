#!/usr/bin/python3
"""A surge on one channel must not stall another, or move a lease (P9, P16, P24).

Four nodes have uplinks of 12 Mbit/s with a 100 ms queue, and the default `uplink_mbps`. 600 viewers
join one channel within 3 s. The control has 4 viewers.
"""

import random
import re
import subprocess
import threading
import time
from urllib.parse import urlsplit

import harness
from harness import Cluster, Publisher, fetch, fetch_playlist


def limit_uplinks(nodes):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, node in enumerate(nodes, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate 12mbit quantum 1514",
            f"qdisc add dev lo parent 1:{index} bfifo limit 150000",
            f"filter add dev lo parent 1: protocol ip u32 match ip src {node['host']} flowid "
            f"1:{index}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def play_channel(nodes, deadline):
    time.sleep(random.uniform(0, 3))
    while time.monotonic() < deadline:
        status, body = fetch(random.choice(nodes), "surge/index.m3u8", 3)
        if status == 200:
            url = urlsplit(re.search(r"^http.*", body.decode(), re.M)[0])
            node = next(node for node in nodes if node["host"] == url.hostname)
            name, query = url.path.split("/")[3], ""
            while time.monotonic() < deadline and (
                playlist := fetch_playlist(node, f"surge/{name}/playlist.m3u8{query}")
            ):
                fetch(node, f"surge/{name}/{playlist['end'] - 1}.seg")
                query = f"?_HLS_msn={playlist['end']}"
        time.sleep(2)


def watch_live_edge(node, deadline, gaps):
    end, advance_time = 0, time.monotonic()
    while time.monotonic() < deadline:
        playlist = fetch_playlist(node, f"other/360p/playlist.m3u8?relative=1&_HLS_msn={end}")
        if playlist and fetch(node, f"other/360p/{playlist['end'] - 1}.seg")[0] == 200:
            gaps.append(time.monotonic() - advance_time)
            end, advance_time = playlist["end"], time.monotonic()
        time.sleep(0.05)
    gaps.append(time.monotonic() - advance_time)


def check_promise(build_directory, is_control):
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    with Cluster(build_directory, 4, 1) as cluster:
        limit_uplinks(cluster.nodes)
        key = cluster.create_channel("surge", ladder="720p:800000:100,360p:300000:100")
        Publisher("surge", key, cluster.nodes, 9000, frame_size=6000)
        Publisher("other", cluster.create_channel("other"), cluster.nodes[::-1], 9000)
        time.sleep(8)
        deadline, gaps = time.monotonic() + 25, []
        for _ in range(4 if is_control else 600):
            threading.Thread(
                target=play_channel, args=(cluster.nodes, deadline), daemon=True
            ).start()
        probes = [
            threading.Thread(target=watch_live_edge, args=(node, deadline, gaps))
            for node in cluster.nodes
        ]
        for action in (threading.Thread.start, threading.Thread.join):
            list(map(action, probes))
        state = harness.wait_until(lambda: cluster.get_channel("other"), 30, "channel show")
        move_count = sum(item["epoch"] - 1 for item in state["renditions"].values())
        return (
            max(gaps) <= 4 and not move_count,
            "at most 4 s between segments, and no new epoch",
            f"{max(gaps):.1f} s, and {move_count} new epochs",
        )


harness.run_script(check_promise)
