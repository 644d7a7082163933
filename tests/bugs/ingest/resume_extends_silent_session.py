#!/usr/bin/python3
"""A client that resumes without sending frames keeps its acknowledged frames out of the playlist.
"""

import time

from harness import NativeClient, run_reproduction, wait_until


def reproduce(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    fields = {"codec": "synthetic", "fps": 30, "gop_frames": 60, "session_id": 4711}
    client = NativeClient(cluster.nodes[0], "final", key, **fields)
    client.send_frames([b"frame"] * 30)
    wait_until(lambda: client.acknowledged_count == 30, 5, "ACK 30")
    start_time = time.monotonic()
    for attempt in range(1, 9):
        if is_listed := wait_until(lambda: cluster.get_last_sequence("final") == 0, 5):
            break
        if not is_control:
            client = NativeClient(
                cluster.nodes[attempt % 4], "final", key, attempt=attempt, **fields
            )
    elapsed_s = time.monotonic() - start_time
    return (
        is_listed and elapsed_s < 15,
        "the 30 acknowledged frames are listed within 15 s of the last one",
        f"{'listed' if is_listed else 'not listed'} after {elapsed_s:.0f} s",
    )


run_reproduction(reproduce)
