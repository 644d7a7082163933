#!/usr/bin/python3
"""P26, VID-1: constant 5 fps with B-frames on a low-latency channel.

--control sends the same clip to a channel without parts.
"""

import harness

FRAME_COUNT = 60


def check_pictures(cluster, is_control):
    clip = harness.create_clip(
        cluster.get_path("clip.flv"), FRAME_COUNT / 5, ["-g", 10], fps=5, audio_seconds=0
    )
    key = cluster.create_channel("slow", *([] if is_control else ["--low-latency"]))
    harness.run_command(
        [
            "ffmpeg",
            "-v",
            "error",
            "-re",
            "-i",
            clip,
            "-c",
            "copy",
            "-f",
            "flv",
            f"rtmp://{harness.HOST}/live/slow?key={key}",
        ],
        timeout=60,
    )
    return harness.check_frame_numbers("slow", FRAME_COUNT)


harness.run_test(check_pictures)
