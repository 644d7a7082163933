#!/usr/bin/python3
"""One malformed 4 MiB RTMP aggregate message freezes the node and moves another channel's leases.
"""

import time

from harness import (
    AGGREGATE,
    AUDIO,
    VIDEO,
    Bystander,
    RtmpClient,
    log,
    measure_max_response_time,
    read_peak_memory_mib,
    read_tags,
    run_reproduction,
)


def encode_tag(kind, time_ms, body):
    timestamp = (time_ms & 0xFFFFFF).to_bytes(3) + bytes([time_ms >> 24])
    return bytes([kind]) + len(body).to_bytes(3) + timestamp + bytes(3) + body + bytes(4)


def create_aggregate(time_ms, audio_size):
    """Return audio tags 450 ms apart, four pictures every 45 s, and a truncated last tag."""
    parts, size = [], 0
    while size < (4 << 20) - 2 * audio_size - 1000:
        time_ms += 450
        part = encode_tag(AUDIO, time_ms, b"\xaf\1" + b"\x21" * audio_size)
        if len(parts) % 100 == 99:
            for index in range(4):
                part += encode_tag(VIDEO, time_ms + 16 * index, b"\x27\1\0\0\0\0\0\0\3\x41\x9a\x20")
        parts.append(part)
        size += len(part)
    return b"".join(parts) + encode_tag(VIDEO, time_ms, b"\x27")


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 3, fps=60))
    cluster.start()
    bystander = Bystander(cluster)
    client = RtmpClient(bystander.node, "other", cluster.create_channel("other")["stream_key"])
    client.send_tags(tags, time.monotonic())
    # The control has the same size and the same truncated tag, but few and large audio tags.
    client.send_message(AGGREGATE, 3450, create_aggregate(3000, 8000 if is_control else 1))
    response_time_s = measure_max_response_time(cluster, bystander.node, 10)
    log(f"the publisher got {client.get_error()!r}")
    moves = bystander.list_moves()
    return (
        not moves and response_time_s < 2,
        "the other channel is served in 2 s, and no lease moves",
        f"a playlist took {response_time_s:.1f} s, moves={moves}, peak memory of the node "
        f"{read_peak_memory_mib(bystander.node)} MiB",
    )


run_reproduction(reproduce)
