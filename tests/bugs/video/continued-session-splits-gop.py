#!/usr/bin/python3
"""P20: a native client continues a timed-out session inside a GOP of 2 s.

--control continues before the timeout.
"""

import harness


def check_segments(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), 6, ["-bf", 0])
    harness.publish_with_timeout(cluster, "final", path, 90, not is_control)
    holds, summary = harness.check_frame_numbers("final", 180)
    flags = [segment.video[0].is_keyframe for segment in harness.fetch_segments("final", "source")]
    return holds and all(flags), f"{summary}; source segments that start at a keyframe: {flags}"


harness.run_test(check_segments)
