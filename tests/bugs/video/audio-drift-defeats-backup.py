#!/usr/bin/python3
"""BAK-3, P25: the encoder's audio timestamps drift 30 ms from its sample count, and a backup of
the same bitstream connects afterwards. The main publisher then disconnects. --control has no drift.
"""

import concurrent.futures
import time

import harness

FRAME_COUNT, END_MS = 480, 17_000


def publish_range(path, drift_ms, key, node_number, start_ms, end_ms):
    """Connect at `start_ms`, and send the tags up to `end_ms`."""
    tags = [
        tag
        for tag in harness.read_flv_tags(path)
        if tag.body[1] == 0 or start_ms <= tag.timestamp_ms < end_ms
    ]
    for tag in tags:
        if tag.type == 8:
            tag.timestamp_ms += min(tag.timestamp_ms // 100, drift_ms)
        tag.timestamp_ms = max(tag.timestamp_ms - start_ms, 0)
        tag.send_time = tag.timestamp_ms / 1000
    time.sleep(start_ms / 1000)
    harness.publish_rtmp("final", key, tags, f"127.77.{node_number}.1")


def check_frames(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-bf", 0])
    key = cluster.create_channel("final")
    drift_ms = 0 if is_control else 30
    publishers = [(key, 1, 0, 10_700), (key + "&role=backup", 2, 4000, END_MS)]
    with concurrent.futures.ThreadPoolExecutor(len(publishers)) as executor:
        list(executor.map(lambda arguments: publish_range(path, drift_ms, *arguments), publishers))
    return harness.check_frame_numbers("final", FRAME_COUNT)


harness.run_test(check_frames)
