#!/usr/bin/python3
"""P8, P27: a reload for a part that the viewer has seen must not go backwards at a lagging node.

One node is cut off for about a second. The viewer meanwhile sees later parts at a replica, and
asks the first node for the earliest of them. The control sends a plain reload.
"""

import threading
import time

import harness
from harness import Cluster, Publisher, fetch_playlist, wait_until

PATH = "match/source/playlist.m3u8"


def fetch_next_part(node, query=""):
    playlist = fetch_playlist(node, PATH + query)
    return playlist and (playlist["end"], playlist["open_part_count"])


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 5, 1) as cluster:
        key = cluster.create_channel("match", "--low-latency")
        replica_ids = cluster.get_channel("match")["replicas"]
        replicas = [cluster.get_process(node_id) for node_id in replica_ids]
        node = next(node for node in cluster.nodes if node not in replicas)
        Publisher("match", key, replicas, 9000)
        time.sleep(6)
        for _ in range(15):
            sequence, index = wait_until(lambda: fetch_next_part(node), 20, PATH)
            cluster.add_partition("fault", [node], "both", replicas)
            time.sleep(1.2)
            seen_part = fetch_next_part(replicas[0])
            timer = threading.Timer(0.2, cluster.delete_rules, ["fault"])
            timer.start()
            query = "" if is_control else f"?_HLS_msn={sequence}&_HLS_part={index}"
            next_part = fetch_next_part(node, query)
            timer.join()
            if seen_part and next_part and next_part < seen_part:
                return False, f"a next part of at least {seen_part}", f"{next_part} for {query}"
            time.sleep(1.5)
        return True, "no earlier playlist", "none"


harness.run_script(check_promise)
