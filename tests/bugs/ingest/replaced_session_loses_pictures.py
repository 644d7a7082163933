#!/usr/bin/python3
"""A transcoded rendition must have every picture of a session that a new connection replaces.

An RTMP publisher with B-frames goes silent, as after the loss of its uplink, and connects again.
Three channels stop at consecutive pictures. In the control the first connection closes.
"""

import time

import harness
from harness import RtmpClient, wait_until


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    tags = harness.read_tags(cluster.create_clip("clip.flv", 4, options=("-bf", "2")))
    picture_indexes = [index for index, tag in enumerate(tags)
                       if tag.kind == harness.VIDEO and tag.is_media]
    counts = {}
    for picture_count in (40, 41, 42):
        channel = f"match{picture_count}"
        key = cluster.create_channel(channel)["stream_key"]
        first = RtmpClient(cluster.nodes[0], channel, key)
        first.send_tags(tags[:picture_indexes[picture_count]], time.monotonic())
        if is_control:
            first.close()
        time.sleep(2)
        RtmpClient(cluster.nodes[1], channel, key).start_sending(tags, time.monotonic())
        for rendition in ("source", "90p"):
            wait_until(lambda: cluster.get_last_sequence(channel, rendition) >= 2, 20,
                       f"three segments of {rendition}")
            pictures = cluster.fetch_samples(channel, rendition)[0]
            counts.setdefault(channel, {})[rendition] = len(pictures)
    return (all(count["source"] == count["90p"] for count in counts.values()),
            "equal picture counts in source and 90p", counts)


harness.run_reproduction(reproduce)
