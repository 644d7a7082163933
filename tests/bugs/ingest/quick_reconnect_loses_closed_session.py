#!/usr/bin/python3
"""RTMP-1, P26: a closed RTMP session must be saved, also if the next one connects at once.

Each session sends 0.5 s in real time, shuts down its socket, and waits until the node closes it.
The control also waits for the session's segment.
"""

import time

from harness import VIDEO, RtmpClient, count_pictures, read_tags, run_reproduction, wait_until


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 5, options=("-g", "15")))
    headers = [tag for tag in tags if not tag.is_media]
    starts = [index for index, tag in enumerate(tags)
              if tag.kind == VIDEO and tag.is_media and tag.body[0] >> 4 == 1]
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    for start, end in zip(starts, [*starts[1:], None]):
        sequence = cluster.get_last_sequence("final") if is_control else None
        client = RtmpClient(cluster.nodes[0], "final", key)
        client.send_tags(headers + tags[start:end], time.monotonic() - tags[start].time_ms / 1000)
        client.close()
        deadline = time.monotonic() + 15
        while not client.is_closed and time.monotonic() < deadline:
            time.sleep(0.001)
        if is_control:
            wait_until(lambda: cluster.get_last_sequence("final") > sequence, 5)
    expected_count = count_pictures(tags)
    wait_until(lambda: len(cluster.fetch_samples("final")[0]) == expected_count, 12)
    count = len(cluster.fetch_samples("final")[0])
    return count == expected_count, f"{expected_count} pictures", count


run_reproduction(reproduce)
