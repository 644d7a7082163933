#!/usr/bin/python3
"""P26, VID-5: a main publisher and a backup that is 2 s late send the same clip with B-frames,
and both stop between a P-frame and its B-frames. --control has no backup.
"""

import concurrent.futures
import time

import harness

FRAME_COUNT, END_MS = 240, 7250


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
    path = harness.create_clip(cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-b_strategy", 0])
    key = cluster.create_channel("final")
    publishers = [(key, 1, 0, END_MS, 0)]
    if not is_control:
        publishers.append((key + "&role=backup", 2, 0, END_MS, 2))
    with concurrent.futures.ThreadPoolExecutor(len(publishers)) as executor:
        list(executor.map(lambda arguments: publish_range(path, *arguments), publishers))
    time.sleep(2)
    runs = {
        name: harness.format_runs([number for _, number in pictures])
        for name, pictures in harness.decode_renditions("final").items()
    }
    return len(set(runs.values())) == 1, f"expected equal frames in all renditions, got {runs}"


harness.run_test(check_frames)
