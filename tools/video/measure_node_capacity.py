#!/usr/bin/python3
"""Loads one node on four cores with H.264 ladders and HTTPS viewers, and freezes another cabinet.

Needs root and eight cores. Run it as: unshare -n tools/video/measure_node_capacity.py
64 connections stand in for the viewers, with their rate of requests and bytes.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_video import (LADDER, SEGMENT_S, Cluster, fetch_resource, find_children,
                           follow_rendition, generate_clip, get_cpu_seconds, run_program)

CLIP_S = 20
FAULT_TIME_S = 11.9  # A segment is about to end.
VIEWER_MBPS = 3


def start_viewers(cluster: Cluster, node: Any, viewer_count: int) -> subprocess.Popen[str]:
    """They fetch a playlist and a segment of a finished synthetic broadcast, in turn."""
    key_path = cluster.directory / "stream-key"
    key_path.write_text(cluster.create_channel("viewed", "--ladder", "low:100000:100"))
    cluster.run_command("publish", "viewed", "--key-file", key_path, "--bitrate",
                        VIEWER_MBPS * 1_000_000, "--fps", 30, "--frames", 60)
    targets = []
    for name in ("playlist.m3u8?_HLS_msn=0", "0.seg"):
        path = cluster.directory / name
        path.write_bytes(fetch_resource(node, f"source/{name}", "viewed"))
        targets += [f"/live/viewed/source/{name}", path]
    ca_file = json.loads((cluster.directory / "cluster.json").read_text())["https_ca_file"]
    command = [cluster.vmesh.with_name("vmesh-delivery-load"), node["host"], node["https_port"],
               "https", ca_file, 64, CLIP_S - SEGMENT_S, viewer_count * VIEWER_MBPS, *targets]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)


def measure_capacity(cluster: Cluster, clip: Path, ladder_count: int, viewer_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[4:])
    with contextlib.ExitStack() as stack:
        stack.enter_context(cluster.start_nodes("--node-option", "uplink_mbps=100000",
                                                cabinet_count=3))
        names = [f"video{index}" for index in range(3 * ladder_count)]
        keys = {name: cluster.create_channel(name, "--codec", "h264") for name in names}
        roles = {name: cluster.show_channel(name)["renditions"]["720p"] for name in names}
        nodes = {node["id"]: node for node in cluster.get_nodes()}
        # The measured node takes over the most costly rendition of the first channel.
        lost = nodes.pop(roles[names[0]]["primary"])
        measured = nodes.pop(roles[names[0]]["standbys"][0])
        names[1:] = [name for name in names if roles[name]["primary"] == measured["id"]]
        run_program("taskset", "-a", "-p", "-c", ",".join(map(str, cores[:4])), measured["pid"])
        viewers = stack.enter_context(start_viewers(cluster, measured, viewer_count))
        for name in names:
            stack.enter_context(cluster.start_publisher(name, keys[name], "--input", clip))
        executor = stack.enter_context(ThreadPoolExecutor(len(names) * len(LADDER)))
        probe_node, segment_count = nodes.popitem()[1], CLIP_S // SEGMENT_S - 1
        futures = [executor.submit(follow_rendition, probe_node, rendition, segment_count, name)
                   for name in names for rendition in LADDER]
        time.sleep(SEGMENT_S)
        pids = [measured["pid"], *find_children(measured["pid"])]
        start_cpu_s = sum(map(get_cpu_seconds, pids))
        time.sleep(interval_s := FAULT_TIME_S - SEGMENT_S)
        used_cores = (sum(map(get_cpu_seconds, pids)) - start_cpu_s) / interval_s
        cluster.run_command("fault", "pause", "--cabinet", lost["cabinet"])
        stack.callback(cluster.run_command, "fault", "heal", "--cabinet", lost["cabinet"])
        delay_s = max(max(future.result()[1][1:]) for future in futures)
        start_bytes, end_bytes = map(int, viewers.communicate()[0].split()[1::2])
        served_count = 8e-6 * (end_bytes - start_bytes) / (CLIP_S - SEGMENT_S) / VIEWER_MBPS
        print(f"ladder_count={len(names) - 1} {served_count=:.0f} {used_cores=:.2f} {delay_s=:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--ladders", type=int, default=2)
    parser.add_argument("--viewers", type=int, default=3333)
    options = parser.parse_args()
    if len(json.loads(run_program("ip", "-json", "link"))) > 1:
        raise SystemExit("expected a new network namespace: run under `unshare -n`")
    run_program(*"ip link set lo up mtu 1500".split())
    with tempfile.TemporaryDirectory() as directory:
        clip = Path(directory) / "clip.flv"
        generate_clip(clip, CLIP_S, 60)
        cluster = Cluster(options.vmesh.resolve(), Path(directory) / "cluster")
        measure_capacity(cluster, clip, options.ladders, options.viewers)


if __name__ == "__main__":
    main()
