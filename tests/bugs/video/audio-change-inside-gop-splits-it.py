#!/usr/bin/python3
"""P20, P26: RTMP audio changes from stereo to 5.1 in the middle of a GOP.

--control keeps the audio format.
"""

import harness

AUDIO_TYPE, CHANGE_TIME_MS = 8, 3000


def check_pictures(cluster, is_control):
    first_tags, second_tags = (
        harness.read_flv_tags(harness.create_clip(cluster.get_path("clip.flv"), 6, ["-ac", count]))
        for count in (2, 2 if is_control else 6)
    )
    header, *audio_tags = (tag for tag in second_tags if tag.type == AUDIO_TYPE)
    tags = [
        *(tag for tag in first_tags if tag.type != AUDIO_TYPE or tag.timestamp_ms < CHANGE_TIME_MS),
        harness.Tag(AUDIO_TYPE, CHANGE_TIME_MS, header.body, CHANGE_TIME_MS / 1000),
        *(tag for tag in audio_tags if tag.timestamp_ms >= CHANGE_TIME_MS),
    ]
    tags.sort(key=lambda tag: tag.timestamp_ms)
    if error := harness.publish_rtmp("final", cluster.create_channel("final"), tags):
        raise RuntimeError(f"the node refused the stream: {error}")
    return harness.check_frame_numbers("final", 180)


harness.run_test(check_pictures, cabinet_count=3)
