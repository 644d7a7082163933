#!/usr/bin/python3
"""RTMP-1, RTMP-3: a closed session must be saved, also if the next one connects to another node.

The first node is cut off from its peers for 3.5 s, during which its publisher sends its last 2 s
and closes. The next publisher connects to another node. In the control it connects to the same one.
"""

import threading
import time

from harness import (RtmpClient, count_pictures, drop_packets, read_tags, run_reproduction,
                     wait_until)


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 4))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    node = cluster.nodes[0]
    sender = RtmpClient(node, "final", key).start_sending(tags, time.monotonic())
    time.sleep(2)
    clients = []
    next_node = cluster.nodes[0 if is_control else 1]
    connector = threading.Thread(target=lambda: clients.append(RtmpClient(next_node, "final", key)))
    with drop_packets(*(f"ip protocol udp ip {end} {node['host']}" for end in ("saddr", "daddr"))):
        sender.join()
        time.sleep(0.2)
        connector.start()
        time.sleep(1.3)
    connector.join()
    clients[0].start_sending(tags, time.monotonic()).join()
    expected_count = 2 * count_pictures(tags)
    wait_until(lambda: len(cluster.fetch_samples("final")[0]) == expected_count, 15)
    count = len(cluster.fetch_samples("final")[0])
    return count == expected_count, f"{expected_count} pictures", count


run_reproduction(reproduce)
