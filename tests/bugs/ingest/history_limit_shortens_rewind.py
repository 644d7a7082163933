#!/usr/bin/python3
"""K8, REW-1: rewind must list every retained segment, however irregular the segments are.

The history is limited to 16 KiB. A variable frame rate reaches that after 2.3 h, so this script
uses 80 short RTMP sessions, whose entries are larger. The control has 20.
"""

import re
import time

from harness import VIDEO, RtmpClient, read_tags, run_reproduction, wait_until


def reproduce(cluster, is_control):
    # A custom quantization matrix enlarges the parameter sets, which each history entry stores.
    matrix = ",".join(["16", "120", "60"] * 21 + ["16"])
    parameters = f"keyint=3:8x8dct=1:cqm8i={matrix}:cqm8p={matrix.replace('60', '70')}"
    clip = cluster.create_clip("clip.flv", 24, options=("-x264-params", parameters))
    header, *pictures = [tag for tag in read_tags(clip) if tag.kind == VIDEO]
    sessions = [pictures[index:index + 3] for index in range(0, 60 if is_control else 240, 3)]
    sessions.append(pictures[240:])  # Moves the short segments out of the live window.
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", "--retention", "3600s")["stream_key"]

    def connect_client():
        try:
            return RtmpClient(cluster.nodes[0], "final", key)
        except OSError:
            return None

    def list_sequences():
        body = cluster.fetch_path("final/source/playlist.m3u8?rewind=1")[1]
        return [int(number) for number in re.findall(rb"\n(\d+)\.m4s", body)]

    for tags in sessions:
        sequence = cluster.get_last_sequence("final")
        client = wait_until(connect_client, 60, "RTMP publish")
        client.start_sending([header, *tags], time.monotonic() - 24).join()
        wait_until(lambda: client.is_closed, 25)
        wait_until(lambda: cluster.get_last_sequence("final") > sequence, 3)
    sequences = wait_until(list_sequences, 40, "the rewind playlist")
    wait_until(lambda: cluster.fetch_path("final/source/0.m4s")[0] == 200, 30, "segment 0")
    got = f"segments {sequences[0]} to {sequences[-1]}"
    return sequences[0] == 0, "rewind starts at segment 0, which is served", got


run_reproduction(reproduce)
