#!/usr/bin/python3
"""P26, VID-1: constant 2 fps with audio on a low-latency channel shows each frame once.

--control sends the same clip to a channel without parts.
"""

import harness

FPS, FRAME_COUNT = 2, 16


def check_pictures(cluster, is_control):
    clip = harness.create_clip(
        cluster.get_path("clip.flv"), FRAME_COUNT / FPS, ["-g", 2 * FPS], fps=FPS
    )
    key = cluster.create_channel("slow", *([] if is_control else ["--low-latency"]))
    url = f"rtmp://{harness.HOST}/live/slow?key={key}"
    harness.run_command(
        ["ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", "-f", "flv", url], timeout=60
    )
    return harness.check_frame_numbers("slow", FRAME_COUNT)


harness.run_test(check_pictures)
