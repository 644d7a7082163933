#!/usr/bin/python3
"""One waiting backup must not disturb another channel.

Trigger: it sends 150,000 small frames without a keyframe, unpaced. Control: it sends 300.
"""

import threading

from harness import (
    Bystander,
    NativeClient,
    encode_protobuf,
    measure_max_response_time,
    run_reproduction,
)

FRAME_TICKS = 3000


def reproduce(cluster, is_control):
    cluster.start()
    bystander = Bystander(cluster)
    key = cluster.create_channel("other")["stream_key"]
    payloads = [
        encode_protobuf(
            {
                2: encode_protobuf({1: b"\0\0\0\3\x41\x9a\x20", 2: index * FRAME_TICKS}),
                4: FRAME_TICKS,
            }
        )
        for index in range(300 if is_control else 150_000)
    ]
    backup = NativeClient(bystander.node, "other", key, role="backup")
    threading.Thread(target=backup.send_frames, args=(payloads,), daemon=True).start()
    response_time_s = measure_max_response_time(cluster, bystander.node, 10)
    moves = bystander.list_moves()
    return (
        not moves and response_time_s < 2,
        "the other channel is served in 2 s, and no lease moves",
        f"a playlist took {response_time_s:.1f} s, moves={moves}",
    )


run_reproduction(reproduce)
