#!/usr/bin/python3
"""P26: a pause of 300 ms before an open GOP loses no picture if all GOPs have equal counters.

--control sends the same stream without the pause.
"""

import harness

PAUSE_MS = 300


def check_pictures(cluster, is_control):
    options = ["-g", 64, "-x264-params", "open-gop=1:b-adapt=0"]
    tags = harness.read_flv_tags(harness.create_clip(cluster.get_path("clip.flv"), 10, options))
    keyframe_count = 0
    for tag in tags:
        keyframe_count += harness.is_picture_tag(tag) and tag.body[0] >> 4 == 1
        if keyframe_count >= 3 and not is_control:
            tag.timestamp_ms += PAUSE_MS
            tag.send_time += PAUSE_MS / 1000
    if error := harness.publish_rtmp("pause", cluster.create_channel("pause"), tags):
        raise RuntimeError(f"the node refused the stream: {error}")
    return harness.check_frame_numbers("pause", 300)


harness.run_test(check_pictures)
