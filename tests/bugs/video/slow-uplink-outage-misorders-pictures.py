#!/usr/bin/python3
"""P26, ING-8: `vmesh publish` continues after a 14 s outage of an uplink that is nearly full.

The uplink's rate is 1.1 times the publishers' bitrate. --control has an outage of 5 s.
"""

import json
import os
import subprocess
import time

import harness

FRAME_COUNT, CHANNEL_COUNT = 360, 6


def list_ingest_ports(cluster):
    with open(os.path.join(cluster.mesh_directory, "cluster.json")) as file:
        node = next(item for item in json.load(file)["processes"] if item["role"] == "node")
    return node["ingest_port"], node["ingest_tls_port"]


def limit_uplink(ports, bits_per_second):
    commands = ["qdisc add dev lo root handle 1: htb"]
    commands += [f"class add dev lo parent 1: classid 1:1 htb rate {bits_per_second}"]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
        for port in ports
    ]
    harness.run_command(["ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 1500])
    harness.run_command(["tc", "-batch", "-"], input="\n".join(commands).encode())


def interrupt_uplink(ports, seconds):
    rules = "\n".join(f"tcp dport {port} drop" for port in ports)
    table = f"table ip fault {{\nchain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}"
    harness.run_command(["nft", "-f", "-"], input=table.encode())
    time.sleep(seconds)
    harness.run_command(["nft", "delete", "table", "ip", "fault"])


def check_order(cluster, is_control):
    options = ["-b_strategy", 0, "-qp", 8]
    path = harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 30, options)
    keys = {f"ch{index}": cluster.create_channel(f"ch{index}") for index in range(CHANNEL_COUNT)}
    ports = list_ingest_ports(cluster)
    limit_uplink(ports, round(1.1 * CHANNEL_COUNT * 8 * os.path.getsize(path) * 30 / FRAME_COUNT))
    publishers = [
        subprocess.Popen(
            [cluster.program, "publish", name, "--key", key, "--input", path]
            + ["--dir", cluster.mesh_directory],
            stdout=subprocess.DEVNULL,
        )
        for name, key in keys.items()
    ]
    try:
        time.sleep(5)
        interrupt_uplink(ports, 5 if is_control else 14)
        statuses = [publisher.wait(50) for publisher in publishers]
    finally:
        for publisher in publishers:
            publisher.kill()
    if any(statuses):
        raise RuntimeError(f"publish exited with statuses={statuses}")
    results = [harness.check_frame_numbers(name, FRAME_COUNT) for name in keys]
    holds, summary = min(results)
    return holds, f"{summary} ({sum(not result[0] for result in results)} channels differ)"


harness.run_test(check_order)
