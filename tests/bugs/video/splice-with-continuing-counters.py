#!/usr/bin/python3
"""P26, VID-8: a splice removes one open GOP of 64 frames, and the timestamps continue.

Each such GOP starts with the same frame_num and pic_order_cnt_lsb. --control has GOPs of 60 frames.
"""

import harness


def check_pictures(cluster, is_control):
    parameters = f"open-gop=1:b-adapt=0:bframes=3:keyint={60 if is_control else 64}"
    path = harness.create_clip(cluster.get_path("clip.flv"), 10, ["-x264-params", parameters])
    tags = harness.read_flv_tags(path)
    keyframes = [tag for tag in tags if harness.is_picture_tag(tag) and tag.body[0] == 0x17]
    start_ms, end_ms = keyframes[2].timestamp_ms, keyframes[3].timestamp_ms
    tags = [tag for tag in tags if not start_ms <= tag.timestamp_ms < end_ms]
    for tag in tags:
        if tag.timestamp_ms >= end_ms:
            tag.send_time -= (end_ms - start_ms) / 1000
            tag.timestamp_ms -= end_ms - start_ms
    harness.publish_rtmp("final", cluster.create_channel("final"), tags)
    numbers = {
        name: [number for _, number in pictures]
        for name, pictures in harness.decode_renditions("final").items()
    }
    summary = {name: harness.format_runs(values) for name, values in numbers.items()}
    return (
        all(values and "corrupt" not in values for values in numbers.values()),
        f"expected no corrupt picture, got {summary}",
    )


harness.run_test(check_pictures)
