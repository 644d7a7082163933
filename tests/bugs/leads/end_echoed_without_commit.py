#!/usr/bin/python3
"""The node must echo END only when the session's end, and so each of its frames, is committed."""

import time

from harness import (
    END,
    VIDEO,
    NativeClient,
    RtmpClient,
    encode_protobuf,
    read_tags,
    run_reproduction,
    wait_until,
)


def reproduce(cluster, is_control):
    backup_tags = read_tags(cluster.create_clip("backup.flv", 10))
    header, *pictures = [
        tag
        for tag in read_tags(cluster.create_clip("main.flv", 4, "mandelbrot"))
        if tag.kind == VIDEO
    ]
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    if not is_control:
        RtmpClient(cluster.nodes[1], "final", key, "backup").start_sending(
            backup_tags, time.monotonic()
        )
        time.sleep(2)
    client = NativeClient(cluster.nodes[0], "final", key, role="main")
    config = encode_protobuf({1: encode_protobuf({1: header.body[5:], 2: 160, 3: 90})})
    for index, tag in enumerate(pictures):
        is_keyframe = tag.body[0] == 0x17
        video = encode_protobuf({1: tag.body[5:], 2: index * 3000, 4: is_keyframe})
        client.send_frames(
            [encode_protobuf({1: config if is_keyframe else None, 2: video, 4: 3000})]
        )
        time.sleep(1 / 30)
    client.send_messages([(END, b"")])
    wait_until(lambda: client.is_closed, 20, "the end of the native session")
    time.sleep(7)
    saved = {sample[-32:] for sample in cluster.fetch_samples("final")[0]}
    saved_count = sum(tag.body[-32:] in saved for tag in pictures)
    return (
        not client.is_end_echoed or saved_count == len(pictures),
        f"END echoed only with {len(pictures)} frames saved",
        f"is_end_echoed={client.is_end_echoed}, error={client.error}, "
        f"ACK {client.acknowledged_count}, {saved_count} frames saved",
    )


run_reproduction(reproduce)
