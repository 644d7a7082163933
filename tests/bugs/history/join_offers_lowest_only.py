#!/usr/bin/python3
"""Without overload or a fault, a join must offer every rendition.

A low-latency channel is ended and broadcast again. A viewer joins every 50 ms, from 0.3 s after
the second broadcast starts. The control omits `channel end`.
"""

import re
import time

import harness
from harness import Cluster, Publisher, fetch


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        key = cluster.create_channel("match", "--low-latency")
        Publisher("match", key, cluster.nodes, 120).join()
        if not is_control:
            cluster.run_command("channel", "end", "match")
        time.sleep(5)
        publisher = Publisher("match", key, cluster.nodes, 300)
        time.sleep(0.3)
        offers = []
        while (elapsed_s := time.monotonic() - publisher.start_time) < 4:
            status, body = fetch(cluster.nodes[0], "match/index.m3u8")
            if status == 200:
                offers.append(
                    (elapsed_s, sorted(set(re.findall(r"([^/]+)/playlist", body.decode()))))
                )
            time.sleep(0.05)
        reduced = [offer for offer in offers if len(offer[1]) < 3]
        got = f"{len(reduced)} of {len(offers)} joins with fewer"
        if reduced:
            got += f", from {reduced[0][0]:.2f} s to {reduced[-1][0]:.2f} s: {reduced[0][1]}"
        return bool(offers) and not reduced, "3 renditions in each join", got


harness.run_script(check_promise)
