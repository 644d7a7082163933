#!/usr/bin/python3
"""P15: after a 2 s stall, a 30 fps sender stamps its queued pictures with their send time.

The only channel needs about 2.1 of a node's 4 cores. --control keeps the capture timestamps.
"""

import json
import pathlib
import time

import harness

STALL_START_MS, STALL_END_MS = 5000, 7000


def check_pauses(cluster, is_control):
    tags = harness.read_flv_tags(harness.create_clip(cluster.get_path("clip.flv"), 12, ["-bf", 0]))
    key = cluster.create_channel("burst", ladder="180p:500000:70000,90p:200000:1000")
    for tag in tags:
        if harness.is_picture_tag(tag) and STALL_START_MS < tag.timestamp_ms < STALL_END_MS:
            tag.send_time = STALL_END_MS / 1000
            if not is_control:
                tag.timestamp_ms = STALL_END_MS
    tags.sort(key=lambda tag: tag.send_time)
    harness.publish_rtmp("burst", key, tags)
    time.sleep(1)
    paths = list(pathlib.Path(cluster.mesh_directory).rglob("*.jsonl"))
    if not paths:
        raise RuntimeError("the cluster has no log file")
    events = [
        json.loads(line)["detail"]
        for path in paths
        for line in path.read_text(errors="replace").splitlines()
        if "rendition_paused" in line and 'capacity=4"' in line  # Excludes a busy host.
    ]
    return not events, f"expected no rendition_paused event, got {events}"


harness.run_test(check_pauses)
