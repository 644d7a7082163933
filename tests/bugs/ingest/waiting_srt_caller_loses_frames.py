#!/usr/bin/python3
"""SRT-1: a live SRT caller of 40 Mbit/s that follows a file sent without -re must lose no frame.

In the control, it connects after the file's session has ended.
"""

import subprocess
import time

from harness import run_reproduction, wait_until

FILE_SECONDS, LIVE_SECONDS, FPS = 40, 24, 30
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error"]


def count_saved_pictures(cluster, is_control):
    """Returns the counts of the file and of the SRT caller."""
    file_path = cluster.create_clip("file.flv", FILE_SECONDS)
    live_path = cluster.create_clip("live.ts", LIVE_SECONDS, video="testsrc")
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    first, second = cluster.nodes[:2]
    url = f"rtmp://{first['host']}:{first['rtmp_port']}/live/final?key={key}"
    subprocess.run([*FFMPEG, "-i", file_path, "-c", "copy", "-f", "flv", url], check=True,
                   timeout=60)
    if is_control:
        wait_until(lambda: cluster.get_channel("final").get("last_end"), 90, "last_end")
    url = (f"srt://{second['host']}:9000?connect_timeout=10000&linger=2&latency=1000000"
           f"&streamid=#!::r=final,m=publish,s={key}")
    output = ["-c", "copy", "-muxrate", "40M", "-f", "mpegts", url]
    subprocess.run([*FFMPEG, "-re", "-i", live_path, *output], timeout=90)
    sequence = None
    while sequence != (sequence := cluster.get_last_sequence("final")):
        time.sleep(6)
    samples = cluster.fetch_samples("final")[0]
    # Each session's first picture has x264's version string.
    starts = [index for index, sample in enumerate(samples) if b"x264 - core" in sample]
    file_count = starts[1] if len(starts) > 1 else len(samples)
    return file_count, len(samples) - file_count


def reproduce(cluster, is_control):
    count = count_saved_pictures(cluster, is_control)[1]
    return count == LIVE_SECONDS * FPS, f"{LIVE_SECONDS * FPS} pictures of the SRT caller", count


if __name__ == "__main__":
    run_reproduction(reproduce)
