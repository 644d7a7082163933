#!/usr/bin/python3
"""SRT-1: a live SRT session must be saved whole, although its encoder reconnects to another node.

Both callers send 50 Mbit/s with a latency of 8 s. In the control they send 30 Mbit/s.
"""

import subprocess
import time

from harness import run_reproduction

CLIP_SECONDS, FPS = 14, 30


def reproduce(cluster, is_control):
    path = cluster.create_clip("live.ts", CLIP_SECONDS)
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    time.sleep(1.5)
    for node in cluster.nodes[:2]:
        url = (f"srt://{node['host']}:9000?connect_timeout=10000&linger=2&latency=8000000"
               f"&streamid=#!::r=final,m=publish,s={key}")
        output = ["-c", "copy", "-muxrate", "30M" if is_control else "50M", "-f", "mpegts", url]
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, *output],
                       check=True, timeout=60)
    sequence = None
    while sequence != (sequence := cluster.get_last_sequence("final")):
        time.sleep(6)
    count = len(cluster.fetch_samples("final")[0])
    return count == 2 * CLIP_SECONDS * FPS, f"{2 * CLIP_SECONDS * FPS} pictures", count


run_reproduction(reproduce)
