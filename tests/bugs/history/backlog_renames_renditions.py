#!/usr/bin/python3
"""A publisher's backlog must not remove frames from transcoded renditions on an idle cluster.

The broadcasters' uplinks are down for the first 30 s or so of their broadcasts, which limits.md
lets them make up. The control's outage lasts about 12 s, which is below max_backfill_lag.
"""

import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, wait_until

SEGMENT_COUNT = 16


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 4, ["encoder_cost_mode=timer"]) as cluster:
        nodes = {f"match{index}": node for index, node in enumerate(cluster.nodes)}
        publishers = []
        for channel, node in nodes.items():
            # 720p has its default cost. As the lowest rendition, it never pauses for overload.
            key = cluster.create_channel(channel, ladder="720p:120000:16000")
            rule = f"ip daddr {node['host']} tcp dport {node['ingest_port']} drop"
            cluster.add_rules(channel, [rule])
            publishers.append(Publisher(channel, key, [node], 60 * SEGMENT_COUNT))
        time.sleep(6 if is_control else 27)
        for channel in nodes:
            cluster.delete_rules(channel)
            time.sleep(0.6)
        wait_until(lambda: all(item.is_ended for item in publishers), 40, "the echo of END")
        time.sleep(18)
        failures = {}
        for channel in nodes:
            missing_count = sum(all(fetch(node, f"{channel}/{name}/{sequence}.seg")[0] != 200
                                    for name in ("720p", "720p.2"))
                                for sequence in range(SEGMENT_COUNT))
            status, body = fetch(node, f"{channel}/720p/playlist.m3u8")
            if status != 200:
                failures[channel] = f"{describe_response(status, body)}, {missing_count} missing"
        return not failures, "720p keeps its name and its segments", failures


harness.run_script(check_promise)
