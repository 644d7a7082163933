#!/usr/bin/python3
"""P26, VID-1: 25 fps with a GOP of 48 frames and B-frames, on a low-latency channel.

--control sends the same clip to a channel without parts.
"""

import harness

FRAME_COUNT = 250


def check_pictures(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 25, ["-g", 48], fps=25)
    key = cluster.create_channel("live", *([] if is_control else ["--low-latency"]))
    harness.run_command(["ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", "-f", "flv",
                         f"rtmp://{harness.HOST}/live/live?key={key}"], timeout=60)
    holds, summary = harness.check_frame_numbers("live", FRAME_COUNT)
    times = [sample.decoding_time for segment in harness.fetch_segments("live", "180p")
             for sample in segment.video]
    overlap_count = sum(later <= earlier for earlier, later in zip(times, times[1:]))
    return (holds and overlap_count == 0,
            f"{summary}; {overlap_count} decoding times of 180p do not increase, expected 0")


harness.run_test(check_pictures)
