#!/usr/bin/python3
"""P26: an RTMP sender puts each of a picture's two slices in its own message, with the same
timestamp.

A refusal keeps the promise. --control sends both slices in one message.
"""

import dataclasses

import harness

FRAME_COUNT = 240


def check_pictures(cluster, is_control):
    tags = []
    for tag in harness.read_flv_tags(
        harness.create_clip(
            cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-bf", 0, "-slices", 2]
        )
    ):
        if is_control or not harness.is_picture_tag(tag):
            tags.append(tag)
            continue
        for unit in harness.split_nal_units(tag.body):
            tags.append(
                dataclasses.replace(tag, body=tag.body[:5] + harness.join_nal_units([unit]))
            )
    if error := harness.publish_rtmp("slices", cluster.create_channel("slices"), tags):
        return not is_control, f"expected each frame or a refusal, got {error}"
    return harness.check_frame_numbers("slices", FRAME_COUNT)


harness.run_test(check_pictures)
