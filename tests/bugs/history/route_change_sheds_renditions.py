#!/usr/bin/python3
"""A node far below its capacity must not withdraw a rendition (P15).

Each of three nodes serves 20 polling viewers of a 1 Mbit/s source over an unlimited link. The round
trip of one node to the other cabinets then rises by a constant amount for 22 s, without loss. If
that has no effect, the next node gets a larger step. The control keeps 30 ms.
"""

import re
import time

import harness
from harness import Audience, Cluster, Publisher


def get_egress_limit_mbps(cluster, node):
    text = cluster.request_admin(node, "GET", "/metrics")[1].decode()
    return float(re.search(r"^vmesh_egress_limit_bits_per_second (\S+)", text, re.M)[1]) / 1e6


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        cluster.set_links(rtt_ms=30, jitter_ms=5)
        time.sleep(5)
        key = cluster.create_channel("match", ladder="720p:500000:100,360p:200000:100")
        Publisher("match", key, cluster.nodes[::-1], 9000, frame_size=4200)
        time.sleep(5)
        audiences = [
            Audience(node, "match", ["source", "720p", "360p"], 20) for node in cluster.nodes
        ]
        time.sleep(10)
        if any(audience.refusal_times for audience in audiences):
            raise harness.SetupError("a node is overloaded before the change")
        for audience, step_ms in zip(audiences, (0, 0, 0) if is_control else (250, 400, 600)):
            cluster.set_links(
                rtt_ms=30, jitter_ms=5, extra_delays_ms={audience.node["id"]: step_ms}
            )
            change_time, limits = time.monotonic(), []
            for _ in range(22):
                time.sleep(1)
                limits.append(round(get_egress_limit_mbps(cluster, audience.node)))
            print(f"step of {step_ms} ms; egress limits in Mbit/s, every second: {limits}")
            if times := [time_s - change_time for time_s in audience.refusal_times]:
                return (
                    False,
                    "no 503 overloaded",
                    (
                        f"{len(times)} refusals from {min(times):.1f} s to {max(times):.1f} s "
                        "after a "
                        f"step of {step_ms} ms, and an egress limit of {min(limits)} Mbit/s"
                    ),
                )
        return True, "no 503 overloaded", "0 refusals"


harness.run_script(check_promise)
