#!/usr/bin/python3
"""SRT-1, OBS-3: a caller with a latency of 2 s closes, and the next one connects at once.

That one is then killed. --control waits for the first session's end.
"""

import subprocess

import harness

FRAME_COUNT = 90


def count_pictures():
    segments = harness.fetch_segments("final", "source")
    return sum(len(segment.video) for segment in segments[:2])


def check_sessions(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / 30)
    stream_id = f"#!::r=final,m=publish,s={cluster.create_channel('final')}"
    url = f"srt://{harness.HOST}:9000?connect_timeout=10000&linger=2&latency=2000000"
    output = ["-i", path, "-c", "copy", "-f", "mpegts", f"{url}&streamid={stream_id}"]

    def get_end_cause():
        return (cluster.show_channel("final").get("last_end") or {}).get("cause")

    harness.run_command(["ffmpeg", "-v", "error", "-re", *output], timeout=30)
    if is_control:
        harness.wait_until(get_end_cause, "last_end", 30)
    command = ["ffmpeg", "-v", "error", "-re", "-stream_loop", "20", *output]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as encoder:
        try:
            harness.wait_until(
                lambda: b"\n3.m4s" in harness.fetch_path("/live/final/source/playlist.m3u8"),
                "segment 3",
                40,
            )
        finally:
            encoder.kill()
    harness.wait_until(get_end_cause, "last_end", 30)
    result = count_pictures(), get_end_cause()
    expected = FRAME_COUNT, "broadcaster_gone"
    return result == expected, f"expected a picture count and cause of {expected}, got {result}"


harness.run_test(check_sessions)
