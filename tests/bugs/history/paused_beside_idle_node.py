#!/usr/bin/python3
"""A rendition that was paused for a node's loss must return after that node does.

Eight one-core nodes carry eight renditions of 0.54 cores. One node is down for 8 s.
The control omits the outage.
"""

import time

import harness
from harness import Cluster, Publisher, fetch, wait_until

CHANNELS = [f"match{index}" for index in range(8)]


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 8, 1, ["encoder_cost_mode=timer", "cores=1"]) as cluster:
        for channel in CHANNELS:
            key = cluster.create_channel(channel, ladder="720p:120000:18000,360p:40000:100")
            Publisher(channel, key, cluster.nodes, 4000)

        def list_shed_channels():
            return [channel for channel in CHANNELS
                    if b"/720p" not in fetch(cluster.nodes[0], f"{channel}/index.m3u8")[1]]

        time.sleep(4)
        wait_until(lambda: not list_shed_channels(), 20, "every rendition")
        if not is_control:
            cluster.kill_processes(cluster.nodes[-1:])
        time.sleep(8)
        cluster.start_processes(cluster.nodes[-1:])
        cluster.wait_ready(cluster.nodes)
        time.sleep(50)
        shed_channels = list_shed_channels()
        for channel in cluster.list_channels():
            print(channel["channel"], "candidates:", *channel["renditions"][1]["candidates"])
        return not shed_channels, "no rendition is shed 50 s after the node's return", shed_channels


harness.run_script(check_promise)
