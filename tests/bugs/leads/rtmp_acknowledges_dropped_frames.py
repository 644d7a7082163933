#!/usr/bin/python3
"""An RTMP acknowledgement must cover only committed frames, also after the publisher has waited."""

import re
import time

from harness import VIDEO, RtmpClient, read_tags, run_reproduction

WINDOW_ACKNOWLEDGEMENT_SIZE = 5
ACKNOWLEDGEMENT_PATTERN = rb"(?s)\x02\0\0\0\0\0\x04\x03\0\0\0\0(....)"
MAX_OPENING_SIZE, CHUNK_HEADER_SIZE = 3500, 12


def reproduce(cluster, is_control):
    backup_tags = read_tags(cluster.create_clip("backup.flv", 7))
    tags = read_tags(cluster.create_clip("main.flv", 10, "mandelbrot"))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    if not is_control:
        RtmpClient(cluster.nodes[1], "final", key, "backup").start_sending(
            backup_tags, time.monotonic()
        )
        time.sleep(2)
    client = RtmpClient(cluster.nodes[0], "final", key)
    client.send_message(WINDOW_ACKNOWLEDGEMENT_SIZE, 0, (20_000).to_bytes(4))
    client.start_sending(tags, time.monotonic()).join()
    time.sleep(5)
    acknowledged_size = max(
        map(int.from_bytes, re.findall(ACKNOWLEDGEMENT_PATTERN, client.received)), default=0
    )
    saved = {sample[-32:] for sample in cluster.fetch_samples("final")[0]}
    offset, missing_count = MAX_OPENING_SIZE, 0
    for tag in tags:
        offset += CHUNK_HEADER_SIZE + len(tag.body)
        if tag.kind == VIDEO and tag.is_media and offset <= acknowledged_size:
            missing_count += tag.body[-32:] not in saved
    return (
        missing_count == 0,
        "every acknowledged picture is saved",
        f"{acknowledged_size} bytes acknowledged, {missing_count} of their pictures in no segment",
    )


run_reproduction(reproduce)
