#!/usr/bin/python3
"""RTMP-1: a new connection to another node must wait for a closed one that was sent at once.

ffmpeg sends 16 s without -re, and exits. A second one then sends 2 s to another node. In the
control, the second one starts after the first session's end.
"""

import subprocess

from harness import run_reproduction, wait_until

FRAME_COUNTS = (480, 60)


def reproduce(cluster, is_control):
    path = cluster.create_clip("clip.flv", 16)
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    for node, frame_count in zip(cluster.nodes, FRAME_COUNTS):
        url = f"rtmp://{node['host']}:{node['rtmp_port']}/live/final?key={key}"
        output = ["-frames:v", str(frame_count), "-c", "copy", "-f", "flv", url]
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", path, *output],
                       check=True, timeout=60)
        if is_control:
            wait_until(lambda: cluster.get_channel("final").get("last_end"), 30, "last_end")
    expected_count = sum(FRAME_COUNTS)
    wait_until(lambda: len(cluster.fetch_samples("final")[0]) == expected_count, 20)
    count = len(cluster.fetch_samples("final")[0])
    return count == expected_count, f"{expected_count} pictures", count


run_reproduction(reproduce)
