#!/usr/bin/python3
"""P26: each RTMP video message has one NAL length, followed by an SEI, a start code and the slice.

A refusal keeps the promise. --control gives the SEI and the slice their own lengths.
"""

import harness

FRAME_COUNT = 720
USER_DATA_SEI = b"\x06\x05\x11" + b"A" * 17 + b"\x80"


def check_pictures(cluster, is_control):
    tags = harness.read_flv_tags(
        harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-bf", 0])
    )
    for tag in filter(harness.is_picture_tag, tags):
        units = [USER_DATA_SEI, *harness.split_nal_units(tag.body)]
        tag.body = tag.body[:5] + harness.join_nal_units(
            units if is_control else [b"\0\0\0\1".join(units)]
        )
    if error := harness.publish_rtmp("embedded", cluster.create_channel("embedded"), tags):
        return not is_control, f"expected each frame or a refusal, got {error}"
    return harness.check_frame_numbers("embedded", FRAME_COUNT)


harness.run_test(check_pictures)
