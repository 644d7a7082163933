#!/usr/bin/python3
"""A waiting publisher that takes over gets an ACK for frames that were dropped and never saved."""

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
    backup_tags = read_tags(cluster.create_clip("backup.flv", 9))
    header, *pictures = [
        tag
        for tag in read_tags(cluster.create_clip("main.flv", 12, "mandelbrot"))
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
    time.sleep(5)
    # The node may remove leading parameter sets, so a picture is identified by its last bytes.
    saved = {sample[-32:] for sample in cluster.fetch_samples("final")[0]}
    missing = [
        index
        for index in range(client.acknowledged_count)
        if pictures[index].body[-32:] not in saved
    ]
    return (
        not missing,
        "every frame below the last ACK is saved",
        f"ACK {client.acknowledged_count}, {len(missing)} of these frames are in no segment"
        + (f" (indexes {missing[0]} to {missing[-1]})" if missing else ""),
    )


run_reproduction(reproduce)
