#!/usr/bin/python3
"""REW-1: rewind must list every retained segment, also if each one follows a discontinuity.

Video with a picture every 3 s has a discontinuity in every segment, but would need about 50 minutes
to reach the history's limit. This script uses 900 short sessions instead. The control has 300.
"""

import re
import time

import harness
from harness import VIDEO, RtmpClient, read_tags, run_reproduction, wait_until


def poll_until(predicate, timeout_s, description=None):
    """Like harness.wait_until, but with an interval of 2 ms."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within {timeout_s} s")
        time.sleep(0.002)


def reproduce(cluster, is_control):
    harness.wait_until = poll_until
    tags = read_tags(cluster.create_clip("clip.flv", 1))
    header, picture = [tag for tag in tags if tag.kind == VIDEO][:2]
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", "--retention", "3600s")["stream_key"]
    session_count = 300 if is_control else 900
    for _ in range(session_count):
        client = RtmpClient(cluster.nodes[0], "final", key)
        for tag in (header, picture):
            client.send_message(tag.kind, 0, tag.body)
        client.close()
        poll_until(lambda: client.is_closed, 10, "the end of the session")
        client.socket.close()
    wait_until(lambda: cluster.get_last_sequence("final") >= session_count - 1, 20, "all segments")
    text = cluster.fetch_path("final/source/playlist.m3u8?rewind=1")[1].decode()
    sequence = int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1])
    status = cluster.fetch_path("final/source/0.m4s")[0]
    got = f"segment {sequence}, while segment 0 has status={status}"
    return sequence == 0, "a rewind playlist that starts at segment 0", got


run_reproduction(reproduce)
