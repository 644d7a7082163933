#!/usr/bin/python3
"""Each new synthetic session with attempt=2 gets a new 120 s burst, so input is not paced."""

import time

from harness import NativeClient, run_reproduction, wait_until

FPS = 30
MAX_LEAD_S = 10 + 120


def reproduce(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    start_time, acknowledged_count = time.monotonic(), 0
    while time.monotonic() < start_time + 5:
        client = NativeClient(
            cluster.nodes[0],
            "final",
            key,
            codec="synthetic",
            fps=FPS,
            gop_frames=2 * FPS,
            attempt=0 if is_control else 2,
        )
        if client.is_closed:
            continue
        client.send_frames([b"frame"] * 3000)
        wait_until(lambda: client.acknowledged_count == 3000 or client.is_closed, 1)
        acknowledged_count += client.acknowledged_count
    limit_s = time.monotonic() - start_time + MAX_LEAD_S
    return (
        acknowledged_count / FPS <= limit_s,
        f"at most {limit_s:.0f} s of media are acknowledged",
        f"{acknowledged_count / FPS:.0f} s",
    )


run_reproduction(reproduce)
