#!/usr/bin/python3
"""No thumbnail is served over 10 s after the input has stopped, also if the dates lead the clock.

The publisher sends at twice real time, so its last date is 12 s ahead.
--control sends in real time.
"""

import time
import urllib.error

import harness

FPS, DURATION_S = 10, 24
MAX_AGE_S, OBSERVATION_S = 10, 20


def check_age(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.flv"), DURATION_S, ["-g", 2 * FPS], fps=FPS)
    key, tags = cluster.create_channel("fast"), harness.read_flv_tags(clip)
    for tag in tags:
        tag.send_time /= 1 if is_control else 2
    if error := harness.publish_rtmp("fast", key, tags):
        raise RuntimeError(f"the publisher failed: {error}")
    stop_time, max_age_s = time.monotonic(), 0
    while (age_s := time.monotonic() - stop_time) < OBSERVATION_S:
        try:
            harness.fetch_path("/live/fast/thumbnail.jpg")
            max_age_s = age_s
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
        time.sleep(0.5)
    return (
        max_age_s <= MAX_AGE_S,
        f"expected the last picture within {MAX_AGE_S} s of the last frame, got {max_age_s:.1f} s",
    )


harness.run_test(check_age)
