#!/usr/bin/python3
"""A rewind playlist must list the retained segments (P3).

The wall clock of the source's primary is 1 h ahead for 5 s. The control leaves it unchanged.
"""

import time

import harness
from harness import Cluster, Publisher, fetch_playlist


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        cluster.enable_clock_steps(cluster.nodes)
        Publisher("match", cluster.create_channel("match"), cluster.nodes, 9000)
        time.sleep(22)
        primary = cluster.get_process(
            cluster.get_channel("match")["renditions"]["source"]["primary"]
        )
        cluster.step_clock(primary, 0 if is_control else 3600)
        time.sleep(5)
        cluster.step_clock(primary, 0)
        time.sleep(4)
        starts = [
            fetch_playlist(node, "match/source/playlist.m3u8?rewind=1")["first"]
            for node in cluster.nodes
        ]
        return not any(starts), "rewind starts at segment 0 at every node", f"it starts at {starts}"


harness.run_script(check_promise)
