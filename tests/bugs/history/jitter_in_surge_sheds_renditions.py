#!/usr/bin/python3
"""Jitter that begins during a surge must not withdraw a rendition on an idle node (P15).

The viewers of one node rise from 10 to 30, which take 30 Mbit/s of an unlimited link. From 2 s
later, the node's links have an extra delay of 80 ms for half of each second. The control has none.
"""

import time

import harness
from harness import Audience, Cluster, Publisher

NAMES = ["source", "720p", "360p"]


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        node, *other_nodes = cluster.nodes
        cluster.set_links(rtt_ms=30)
        key = cluster.create_channel("final", ladder="720p:500000:100,360p:200000:100")
        Publisher("final", key, other_nodes, 9000, frame_size=4200)
        audiences = []
        for delay_s, viewer_count in ((8, 10), (12, 20)):
            time.sleep(delay_s)
            audiences.append(Audience(node, "final", NAMES, viewer_count))
        time.sleep(2)
        for delay_ms in (0 if is_control else 80, 0) * 20:
            cluster.set_links(rtt_ms=30, extra_delays_ms={node["id"]: delay_ms})
            time.sleep(0.5)
        count = sum(len(audience.refusal_times) for audience in audiences)
        return count == 0, "no 503 overloaded", f"{count} refusals"


harness.run_script(check_promise)
