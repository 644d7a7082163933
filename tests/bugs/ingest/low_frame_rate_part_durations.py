#!/usr/bin/python3
"""K5, PLAY-9, P27: at 1 and 2 fps, the durations of a segment's parts must add up to its EXTINF.

The control has 15 and 30 fps.
"""

import re
import time

from harness import RtmpClient, read_tags, run_reproduction, wait_until


def measure_durations(cluster, fps):
    """Return (sum of the parts' durations, EXTINF) for each segment that is listed with parts."""
    channel = f"rate{fps}"
    tags = read_tags(cluster.create_clip(f"{channel}.flv", 8, fps=fps))
    key = cluster.create_channel(channel, "--low-latency")["stream_key"]
    RtmpClient(cluster.nodes[0], channel, key).start_sending(tags, time.monotonic())

    def fetch_playlist():
        body = cluster.fetch_path(f"{channel}/source/playlist.m3u8")[1].decode()
        return "\n1.m4s" in body and body

    playlist = wait_until(fetch_playlist, 40, f"segment 1 of {channel}")
    durations, sum_s = [], 0
    for tag, value in re.findall(r"#(EXTINF:|EXT-X-PART:.*?DURATION=)([\d.]+)", playlist):
        if tag != "EXTINF:":
            sum_s += float(value)
        elif sum_s:
            durations.append((round(sum_s, 3), float(value)))
            sum_s = 0
    if not durations:
        raise RuntimeError(f"no segment has parts in {playlist=}")
    return durations


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    results = {fps: measure_durations(cluster, fps) for fps in ((15, 30) if is_control else (1, 2))}
    errors_s = [abs(sum_s - extinf_s) for pairs in results.values() for sum_s, extinf_s in pairs]
    return max(errors_s) < 0.1, "equal (sum of parts, EXTINF) at each fps", results


run_reproduction(reproduce)
