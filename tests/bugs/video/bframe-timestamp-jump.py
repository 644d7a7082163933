#!/usr/bin/python3
"""VID-8, P26: the capture clock steps 30 s forward while ffmpeg encodes with B-frames.

--control keeps the step, and encodes without B-frames.
"""

import numpy

import harness

FRAME_COUNT = 600
JUMP = "'PTS+gte(T,5)*30/TB'"


def check_jump(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.mp4"), FRAME_COUNT / 30, ["-qp", 10])
    key = cluster.create_channel("jump")
    harness.run_command(
        [
            "ffmpeg",
            "-v",
            "error",
            "-re",
            "-i",
            clip,
            "-vf",
            f"setpts={JUMP}",
            "-af",
            f"asetpts={JUMP}",
            *harness.X264,
            *(["-bf", 0] if is_control else []),
            *harness.AAC,
            "-f",
            "flv",
            f"rtmp://{harness.HOST}/live/jump?key={key}",
        ],
        timeout=90,
    )
    holds, results = True, []
    for rendition, pictures in harness.decode_renditions("jump").items():
        numbers = [number for _, number in sorted(pictures, key=lambda picture: picture[0])]
        times = sorted(
            sample.time
            for segment in harness.fetch_segments("jump", rendition)
            for sample in segment.video
        )
        short_count = int((numpy.diff(times) < 0.001).sum())
        holds &= numbers == list(range(FRAME_COUNT)) and short_count == 0
        results.append(
            f"{rendition}: {harness.format_runs(numbers, 8)}, {short_count} pictures shorter than "
            "1 ms"
        )
    return (
        holds,
        f"expected frames 0-{FRAME_COUNT - 1} in presentation order, 33 ms apart, got "
        + "; ".join(results),
    )


harness.run_test(check_jump)
