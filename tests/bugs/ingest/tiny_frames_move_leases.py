#!/usr/bin/python3
"""A native publisher of tiny frames, within the pacing limits, disturbs another channel."""

import threading
import time

from harness import (
    VIDEO,
    Bystander,
    NativeClient,
    encode_protobuf,
    log,
    measure_max_response_time,
    read_tags,
    run_reproduction,
    wait_until,
)

DURATION_S = 15


def reproduce(cluster, is_control):
    header, keyframe = [
        tag for tag in read_tags(cluster.create_clip("clip.flv", 1)) if tag.kind == VIDEO
    ][:2]
    cluster.start()
    bystander = Bystander(cluster)
    key = cluster.create_channel("other")["stream_key"]
    config = encode_protobuf({1: encode_protobuf({1: header.body[5:], 2: 160, 3: 90})})
    frame_ticks = 3000 if is_control else 1
    payloads = [
        encode_protobuf(
            {1: config, 2: encode_protobuf({1: keyframe.body[5:], 4: 1}), 4: frame_ticks}
        )
    ]
    payloads += [
        encode_protobuf(
            {
                2: encode_protobuf({1: b"\0\0\0\3\x41\x9a\x20", 2: index * frame_ticks}),
                4: frame_ticks,
            }
        )
        for index in range(1, 300_000)
    ]
    deadline = time.monotonic() + DURATION_S

    def publish_frames():
        while time.monotonic() < deadline:
            client = NativeClient(bystander.node, "other", key)
            if not client.is_closed:
                client.send_frames(payloads)
            if wait_until(lambda: client.is_closed, deadline - time.monotonic()):
                log(f"acknowledged_count={client.acknowledged_count}, error={client.error}")

    threading.Thread(target=publish_frames, daemon=True).start()
    response_time_s = measure_max_response_time(cluster, bystander.node, DURATION_S)
    moves = bystander.list_moves()
    return (
        not moves and response_time_s < 2,
        "the other channel is served in 2 s, and no lease moves",
        f"a playlist took {response_time_s:.1f} s, moves={moves}",
    )


run_reproduction(reproduce)
