#!/usr/bin/python3
"""P20, VID-10: a source with a closed GOP every 2 s must be cut at its keyframes, and listed.

The input has 5 fps and x264's default of three B-frames. --control has no B-frames.
"""

import harness

FPS = 5


def check_alignment(cluster, is_control):
    options = ["-g", 2 * FPS, "-bf", 0 if is_control else 3, "-x264-params", "b-adapt=0"]
    tags = harness.read_flv_tags(
        harness.create_clip(cluster.get_path("clip.flv"), 16, options, fps=FPS))
    if error := harness.publish_rtmp("final", cluster.create_channel("final"), tags):
        raise RuntimeError(f"the node refused the stream: {error}")

    def fetch_all_segments():
        segments = harness.fetch_segments("final", "source")
        return segments if sum(segment.duration for segment in segments) >= 14 else None

    segments = harness.wait_until(fetch_all_segments, "14 s of segments", 30)[:-1]
    count = sum(not segment.video or not segment.video[0].is_keyframe for segment in segments)
    reason = cluster.show_channel("final")["renditions"]["source"].get("unlisted_reason")
    return count == 0, (f"expected a keyframe at the start of each source segment, got {count} "
                        f"without one, durations={[segment.duration for segment in segments]}, "
                        f"unlisted_reason={reason!r}")


harness.run_test(check_alignment, cabinet_count=3)
