#!/usr/bin/python3
"""K28, P14: a new H.264 session that starts with a backlog of 25 s must return to a normal delay.

The publisher sends its backlog at once, and then continues in real time. The control's is 5 s.
"""

import time

from harness import RtmpClient, read_tags, run_reproduction, wait_until


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 80, fps=10))
    cluster.start(cabinet_count=3)
    client = RtmpClient(cluster.nodes[0], "final", cluster.create_channel("final")["stream_key"])
    start_time = time.monotonic() - (5 if is_control else 25)
    client.start_sending(tags, start_time)
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 40, "segment 0")
    delays_s = []

    def is_delay_normal():
        listed_s = 2 * (cluster.get_last_sequence("final") + 1)
        delays_s.append(time.monotonic() - start_time - listed_s)
        return delays_s[-1] < 4

    holds = wait_until(is_delay_normal, 20)
    return holds, "a delay below 4 s within 20 s", f"a minimum of {min(delays_s):.1f} s"


run_reproduction(reproduce)
