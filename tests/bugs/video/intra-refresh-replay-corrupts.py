#!/usr/bin/python3
"""VID-13, P26: a transcoder worker is killed just after a recovery point of x264's intra refresh.

--control kills no worker.
"""

import threading

import harness

FRAME_COUNT = 300
KILL_TIME = 6.45  # Frame 180, at 6 s, is a recovery point.


def check_pictures(cluster, is_control):
    clip = harness.create_clip(
        cluster.get_path("clip.flv"),
        FRAME_COUNT / 30,
        ["-tune", "zerolatency", "-intra-refresh", 1],
    )
    tags = harness.read_flv_tags(clip)
    key = cluster.create_channel("refresh")
    if not is_control:
        threading.Timer(KILL_TIME, harness.kill_workers, [cluster]).start()
    if error := harness.publish_rtmp("refresh", key, tags):
        raise RuntimeError(error)
    return harness.check_frame_numbers("refresh", FRAME_COUNT)


harness.run_test(check_pictures)
