#!/usr/bin/python3
"""BAK-3, P25: the main publisher disconnects at 7.3 s and reconnects at 10 s, while a backup of
the same bitstream is 5 s late. --control does not reconnect.
"""

import concurrent.futures
import time

import harness

FRAME_COUNT, END_MS = 480, 17_000


def publish_range(path, key, node_number, start_ms, end_ms, delay_seconds):
    """Connect at `start_ms`, and send the tags up to `end_ms`, each `delay_seconds` late."""
    tags = [
        tag
        for tag in harness.read_flv_tags(path)
        if tag.body[1] == 0 or start_ms <= tag.timestamp_ms < end_ms
    ]
    for tag in tags:
        tag.timestamp_ms = max(tag.timestamp_ms - start_ms, 0)
        tag.send_time = tag.timestamp_ms / 1000 + delay_seconds
    time.sleep(start_ms / 1000)
    harness.publish_rtmp("final", key, tags, f"127.77.{node_number}.1")


def check_frames(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-bf", 0])
    key = cluster.create_channel("final")
    publishers = [(key, 1, 0, 7300, 0), (key + "&role=backup", 2, 0, END_MS, 5)]
    if not is_control:
        publishers.append((key, 1, 10_000, END_MS, 0))
    with concurrent.futures.ThreadPoolExecutor(len(publishers)) as executor:
        list(executor.map(lambda arguments: publish_range(path, *arguments), publishers))
    return harness.check_frame_numbers("final", FRAME_COUNT)


harness.run_test(check_frames)
