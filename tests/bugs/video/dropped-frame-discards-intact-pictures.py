#!/usr/bin/python3
"""P26: pictures that an RTMP sender drops before a recovery point must not cost later pictures.

Case "open-gop" omits three B-frames, as a congested sender does, and no later picture refers to
them. Case "intra-refresh" omits one P-frame. --control omits no picture.
"""

import harness

CASES = (("open-gop", "open-gop=1:b-adapt=0", 3), ("intra-refresh", "intra-refresh=1:bframes=0", 1))


def check_pictures(cluster, is_control):
    holds, summaries = True, []
    for name, parameters, drop_count in CASES:
        path = harness.create_clip(cluster.get_path(f"{name}.flv"), 8, ["-x264-params", parameters])
        tags = harness.read_flv_tags(path)
        indexes = [index for index, tag in enumerate(tags) if harness.is_picture_tag(tag)]
        keyframes = [count for count, index in enumerate(indexes) if tags[index].body[0] >> 4 == 1]
        dropped = [] if is_control else indexes[keyframes[2] - drop_count : keyframes[2]]
        tags = [tag for index, tag in enumerate(tags) if index not in dropped]
        if error := harness.publish_rtmp(name, cluster.create_channel(name), tags):
            raise RuntimeError(f"the node refused the stream: {error}")
        expected_count = len(indexes) - len(dropped)
        numbers = [number for _, number in harness.decode_renditions(name)["180p"]]
        count = len(set(numbers) - {"corrupt", "black"})
        holds &= count == expected_count
        summaries.append(f"{name}: expected {expected_count} distinct pictures in 180p, "
                         f"got {count} ({harness.format_runs(numbers, 4)})")
    return holds, "; ".join(summaries)


harness.run_test(check_pictures)
