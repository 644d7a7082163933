#!/usr/bin/python3
"""P26, VID-8: an open GOP whose frame_num skips one value must not show corrupt pictures.

Case "splice" removes a GOP of 17 reference pictures, and the timestamps continue. Case "drop" omits
the last P-frame before a recovery point, with its B-frames.
--control removes one more reference picture in each case.
"""

import harness

PARAMETERS = "open-gop=1:b-adapt=0:b-pyramid=none:bframes=2"
GROUP_FRAME_COUNT = 3


def create_tags(cluster, case, is_control):
    gop_frame_count = GROUP_FRAME_COUNT * (18 if is_control else 17)
    options = ["-x264-params", f"{PARAMETERS}:keyint={gop_frame_count}"]
    tags = harness.read_flv_tags(harness.create_clip(cluster.get_path(f"{case}.flv"), 8, options))
    pictures = [tag for tag in tags if harness.is_picture_tag(tag)]
    keyframes = [index for index, tag in enumerate(pictures) if tag.body[0] == 0x17]
    if case == "drop":
        drop_count = GROUP_FRAME_COUNT * (2 if is_control else 1)
        return [tag for tag in tags if tag not in pictures[keyframes[2] - drop_count:keyframes[2]]]
    start_ms, end_ms = (pictures[index].timestamp_ms for index in keyframes[2:4])
    tags = [tag for tag in tags if not start_ms <= tag.timestamp_ms < end_ms]
    for tag in tags:
        if tag.timestamp_ms >= end_ms:
            tag.timestamp_ms -= end_ms - start_ms
            tag.send_time = tag.timestamp_ms / 1000
    return tags


def check_pictures(cluster, is_control):
    holds, summary = True, {}
    for case in ("splice", "drop"):
        tags = create_tags(cluster, case, is_control)
        if error := harness.publish_rtmp(case, cluster.create_channel(case), tags):
            raise RuntimeError(f"the node refused the stream: {error}")
        for name, pictures in harness.decode_renditions(case).items():
            numbers = [number for _, number in pictures]
            holds &= "corrupt" not in numbers and 0 < len(set(numbers)) == len(numbers)
            summary[f"{case}/{name}"] = harness.format_runs(numbers)
    return holds, f"expected no corrupt or repeated picture, got {summary}"


harness.run_test(check_pictures)
