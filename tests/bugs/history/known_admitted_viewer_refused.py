#!/usr/bin/python3
"""A saturated node must keep serving the lowest playlist to a viewer that it admitted (P10).

The viewer opens a connection for each reload. 60 others, which never joined, request three times
the node's uplink. The control has 2 others.
"""

import re
import time

import harness
from harness import Audience, Cluster, Publisher, fetch, wait_until


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, ["uplink_mbps=8"]) as cluster:
        key = cluster.create_channel("match", ladder="360p:400000:100")
        Publisher("match", key, cluster.nodes, 9000)

        def find_variant():
            body = fetch(cluster.nodes[0], "match/index.m3u8")[1].decode()
            return re.search(r"^http://([\d.]+):\d+/live/(match/360p/.*)", body, re.M)

        host, path = wait_until(find_variant, 60, "a join").groups()
        node = next(node for node in cluster.nodes if node["host"] == host)
        Audience(node, "match", ["360p"], 2 if is_control else 60)
        refusal_count, deadline = 0, time.monotonic() + 30
        while time.monotonic() < deadline and not refusal_count:
            refusal_count += b"overloaded" in fetch(node, path)[1]
            time.sleep(0.5)
        return not refusal_count, "no reload gets overloaded", f"refusal_count={refusal_count}"


harness.run_script(check_promise)
