#!/usr/bin/python3
"""P26: a native client without awaits_next_frame continues between a P-frame and its B-frames.

--control continues before the session's timeout.
"""

import harness

STALL_INDEX = 86  # Frame 85 in decoding order is picture 88.


def check_order(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), 6, ["-b_strategy", 0])
    harness.publish_with_timeout(cluster, "final", path, STALL_INDEX, not is_control)
    return harness.check_frame_numbers("final", 180)


harness.run_test(check_order)
