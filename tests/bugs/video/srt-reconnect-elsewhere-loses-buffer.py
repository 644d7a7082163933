#!/usr/bin/python3
"""SRT-1: a caller with a latency of 2 s closes, and the next one connects to another node at once.

--control waits for the first session's end.
"""

import time

import harness

FRAME_COUNT = 90


def check_sessions(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / 30)
    stream_id = f"#!::r=final,m=publish,s={cluster.create_channel('final')}"
    for host in ("127.77.1.1", "127.77.2.1"):
        url = f"srt://{host}:9000?connect_timeout=10000&linger=2&latency=2000000"
        output = ["-c", "copy", "-f", "mpegts", f"{url}&streamid={stream_id}"]
        harness.run_command(["ffmpeg", "-v", "error", "-re", "-i", path, *output], timeout=30)
        if is_control:
            time.sleep(4)
    harness.wait_until(lambda: cluster.show_channel("final").get("last_end"), "last_end", 30)
    time.sleep(4)
    count = sum(len(segment.video) for segment in harness.fetch_segments("final", "source"))
    return count == 2 * FRAME_COUNT, f"expected {2 * FRAME_COUNT} pictures, got {count}"


harness.run_test(check_sessions)
