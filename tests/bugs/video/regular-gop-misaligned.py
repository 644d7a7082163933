#!/usr/bin/python3
"""P20, VID-5: closed GOPs of 2 s, at 120 fps, and at 30 fps with capture jitter of up to 12 ms
either way.

--control uses 60 fps, and no jitter.
"""

import random
import time

import harness


def check_alignment(cluster, is_control):
    holds, results = True, []
    for name, fps, jitter_ms in (
        ("high-rate", 60 if is_control else 120, 0),
        ("jitter", 30, 0 if is_control else 12),
    ):
        tags = harness.read_flv_tags(
            harness.create_clip(
                cluster.get_path(f"{name}.flv"), 12, ["-g", 2 * fps, "-bf", 0], fps=fps
            )
        )
        generator = random.Random(2)
        for tag in tags:
            tag.timestamp_ms += jitter_ms + (
                generator.randint(-jitter_ms, jitter_ms) if tag.type == 9 else 0
            )
        if error := harness.publish_rtmp(name, cluster.create_channel(name), tags):
            raise RuntimeError(error)
        time.sleep(3)
        segments = harness.fetch_segments(name, "source")
        dependent_sequences = [
            segment.sequence for segment in segments if not segment.video[0].is_keyframe
        ]
        is_listed = b"/source/" in harness.fetch_path(f"/live/{name}/index.m3u8")
        holds &= is_listed and not dependent_sequences
        results.append(
            f"{name}: durations={[segment.duration for segment in segments]}, "
            f"without a keyframe={dependent_sequences}, "
            f"without audio={[segment.sequence for segment in segments if not segment.audio]}, "
            f"listed={is_listed}"
        )
    return holds, "expected a listed source whose segments start with keyframes, got " + "; ".join(
        results
    )


harness.run_test(check_alignment)
