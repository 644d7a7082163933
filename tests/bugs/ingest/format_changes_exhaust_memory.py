#!/usr/bin/python3
"""P21, P22, P24: one publisher's short segments must not exhaust the memory of the replicas.

A channel with a retention of 24 hours gets 60 s of 40 fps video in real time, whose picture size
alternates with every frame. The control has a retention of 10 s, and so a short history.
"""

import time

from harness import (VIDEO, Bystander, RtmpClient, Tag, measure_max_response_time,
                     read_peak_memory_mib, read_tags, run_reproduction)

FRAME_COUNT = 2400
INTERVAL_MS = 25
MAX_MEMORY_MIB = 90


def read_first_picture(cluster, size):
    """Return the bodies of the sequence header and of the first picture."""
    path = cluster.create_clip(f"{size}.flv", 1, options=("-g", "1", "-crf", "40"), size=size)
    return [tag.body for tag in read_tags(path) if tag.kind == VIDEO][:2]


def reproduce(cluster, is_control):
    pictures = [read_first_picture(cluster, size) for size in ("160x90", "128x72")]
    tags = [Tag(VIDEO, index * INTERVAL_MS, body)
            for index in range(FRAME_COUNT) for body in pictures[index % 2]]
    cluster.start(cabinet_count=3)
    Bystander(cluster)
    retention = f"--retention={10 if is_control else 86400}s"
    key = cluster.create_channel("final", retention)["stream_key"]
    RtmpClient(cluster.nodes[0], "final", key).start_sending(tags, time.monotonic())
    duration_s = FRAME_COUNT * INTERVAL_MS / 1000 + 10
    response_time_s = measure_max_response_time(cluster, cluster.nodes[1], duration_s)
    memory_mib = [read_peak_memory_mib(node) for node in cluster.nodes]
    got = f"{memory_mib} MiB; another channel's playlist took up to {response_time_s:.1f} s"
    return max(memory_mib) <= MAX_MEMORY_MIB, f"at most {MAX_MEMORY_MIB} MiB per node", got


run_reproduction(reproduce)
