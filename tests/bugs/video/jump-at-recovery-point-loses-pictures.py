#!/usr/bin/python3
"""VID-8, P26: the timestamps of one continuous bitstream jump by 60 s at a recovery point.

One channel has intra refresh, and one has open GOPs. --control jumps 0.5 s later.
"""

import concurrent.futures

import harness

FRAME_COUNT, JUMP_MS = 270, 60_000
X264_PARAMETERS = {
    "intra-refresh": "intra-refresh=1:bframes=0:ref=1",
    "open-gop": "open-gop=1:b-adapt=0:bframes=3:keyint=64",
}


def check_channel(cluster, channel, is_control):
    path = harness.create_clip(
        cluster.get_path(f"{channel}.flv"),
        FRAME_COUNT / 30,
        ["-x264-params", X264_PARAMETERS[channel]],
    )
    tags = harness.read_flv_tags(path)
    keyframes = [tag for tag in tags if harness.is_picture_tag(tag) and tag.body[0] == 0x17]
    jump_time_ms = keyframes[2].timestamp_ms + (500 if is_control else 0)
    for tag in tags:
        if tag.timestamp_ms >= jump_time_ms:
            tag.timestamp_ms += JUMP_MS
    harness.publish_rtmp(channel, cluster.create_channel(channel), tags)
    holds, summary = harness.check_frame_numbers(channel, FRAME_COUNT)
    return holds, f"{channel}: {summary}"


def check_frames(cluster, is_control):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        results = list(
            executor.map(lambda name: check_channel(cluster, name, is_control), X264_PARAMETERS)
        )
    return all(holds for holds, _ in results), "\n".join(summary for _, summary in results)


harness.run_test(check_frames)
