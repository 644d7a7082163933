#!/usr/bin/python3
"""RTMP video tags without a slice must not disturb another channel.

Trigger: one tag of 4,000 SEI units precedes 100,000 tags that hold only an access unit delimiter.
Control: the first tag has one SEI unit.
"""

import contextlib
import threading

from harness import (
    VIDEO,
    Bystander,
    RtmpClient,
    measure_max_response_time,
    read_tags,
    run_reproduction,
)

TAG_HEADER = b"\x27\1\0\0\0"


def reproduce(cluster, is_control):
    header = next(tag for tag in read_tags(cluster.create_clip("clip.flv", 1)) if tag.kind == VIDEO)
    cluster.start()
    bystander = Bystander(cluster)
    client = RtmpClient(bystander.node, "other", cluster.create_channel("other")["stream_key"])
    delimiter_tag = TAG_HEADER + b"\0\0\0\2\x09\xf0"
    client.send_message(VIDEO, 0, header.body)
    client.send_message(VIDEO, 0, TAG_HEADER + b"\0\0\0\2\x06\x80" * (1 if is_control else 4000))
    client.send_message(VIDEO, 0, delimiter_tag)

    def send_delimiters():
        with contextlib.suppress(OSError):
            client.socket.sendall((b"\xc4" + delimiter_tag) * 100_000)  # Chunk format 3.

    threading.Thread(target=send_delimiters, daemon=True).start()
    response_time_s = measure_max_response_time(cluster, bystander.node, 10)
    moves = bystander.list_moves()
    return (
        not moves and response_time_s < 2,
        "the other channel is served in 2 s, and no lease moves",
        f"a playlist took {response_time_s:.1f} s, moves={moves}",
    )


run_reproduction(reproduce)
