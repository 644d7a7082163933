#!/usr/bin/python3
"""A clip of 4 s must have its pictures if only the source, with a GOP of 250 frames, covers it.

With --control, the GOP has 60 frames.
"""

import datetime
import re
import urllib.parse

import harness


def check_pictures(cluster, is_control):
    path = harness.create_clip(
        cluster.get_path("clip.mp4"), 10, options=["-g", 60 if is_control else 250]
    )
    key = cluster.create_channel("final", "--transcoding", "on_demand")
    cluster.run_vmesh("publish", "final", "--input", path, "--key", key)
    cluster.run_vmesh("channel", "end", "final")
    text = harness.fetch_path("/live/final/source/playlist.m3u8?rewind=1").decode()
    first_time = datetime.datetime.fromisoformat(re.search("DATE-TIME:(.*)", text)[1])
    query = urllib.parse.urlencode(
        {
            name: (first_time + datetime.timedelta(seconds=offset_s)).isoformat()
            for name, offset_s in (("start", 3), ("end", 7))
        }
    )
    url = f"http://{harness.HOST}:8080/live/final/index.m3u8?{query}"
    output = harness.run_command(["ffmpeg", "-v", "error", "-i", url, "-f", "framecrc", "-"])
    frame_count = len(re.findall(rb"^0,", output, re.MULTILINE))
    return frame_count >= 120, f"expected at least 120 pictures, got frame_count={frame_count}"


harness.run_test(check_pictures, cabinet_count=3)
