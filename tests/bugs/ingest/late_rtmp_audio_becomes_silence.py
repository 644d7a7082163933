#!/usr/bin/python3
"""K3, P26: RTMP audio that stops for 4 s and then arrives late must be saved.

In the control, the same packets arrive on time.
"""

import time

from harness import (AUDIO, RtmpClient, find_runs, list_audio_packets, read_tags, run_reproduction,
                     wait_until)


def get_send_time_ms(tag):
    return 7000 if tag.kind == AUDIO and 3000 <= tag.time_ms < 7000 else tag.time_ms


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 12))
    packets = list_audio_packets([tag for tag in tags if 1000 <= tag.time_ms < 7000])
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    if not is_control:
        tags.sort(key=get_send_time_ms)
    RtmpClient(cluster.nodes[0], "final", key).start_sending(tags, time.monotonic()).join()
    wait_until(lambda: cluster.get_last_sequence("final") >= 3, 40, "segment 3")
    runs = find_runs(cluster.fetch_samples("final")[1], packets)
    expected_runs = [[0, len(packets) - 1]]
    return runs == expected_runs, f"audio packets {expected_runs}", runs


run_reproduction(reproduce)
