#!/usr/bin/python3
"""P20, VID-10: the main publisher disconnects inside a GOP, and a backup of the same bitstream is
4 s late. --control makes it 0.3 s late.
"""

import concurrent.futures
import time

import harness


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


def is_source_listed():
    return b"/source/" in harness.fetch_path("/live/final/index.m3u8")


def check_source(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), 16)
    key = cluster.create_channel("final")
    publishers = [
        (key, 1, 0, 8500, 0),
        (key + "&role=backup", 2, 0, 17_000, 0.3 if is_control else 4),
    ]
    with concurrent.futures.ThreadPoolExecutor(len(publishers)) as executor:
        results = executor.map(lambda arguments: publish_range(path, *arguments), publishers)
        time.sleep(17)
        is_listed = is_source_listed()
        list(results)
    sequences = [
        segment.sequence
        for segment in harness.fetch_segments("final", "source")
        if segment.video and not segment.video[0].is_keyframe
    ]
    return is_listed and not sequences, (
        "expected a join with source, and a keyframe at each segment's start, "
        f"got is_listed={is_listed} and no keyframe at the start of segments {sequences}"
    )


harness.run_test(check_source)
