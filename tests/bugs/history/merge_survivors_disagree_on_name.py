#!/usr/bin/python3
"""After a merge, a playlist that one node has served must not get 404 at the other node.

One replica loses power, the other two commit parts of a segment, and one of those is lost. The
first restarts, and the two survivors merge. In the control the parts precede the power loss.
"""

import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, fetch_playlist, wait_until

MERGED_NAMES = {"source": "source.2", "720p": "720p.1001", "360p": "360p.1001"}


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=2s"]) as cluster:
        current_node, lagging_node, lost_node = cluster.nodes
        key = cluster.create_channel("match", "--low-latency")
        time.sleep(2)
        if not is_control:
            cluster.kill_processes([lagging_node])
        Publisher("match", key, [current_node], 40, send_end=False)

        def has_all_parts(name):
            playlist = fetch_playlist(current_node, f"match/{name}/playlist.m3u8")
            return playlist and playlist["open_part_count"] == 4

        wait_until(lambda: all(map(has_all_parts, MERGED_NAMES)), 9, "four parts in each playlist")
        cluster.kill_processes([lagging_node, lost_node])
        cluster.erase_evidence([lagging_node])
        cluster.start_processes([lagging_node])
        time.sleep(2)
        cluster.wait_ready([lagging_node], 60)
        failures, pending_names = {}, set(MERGED_NAMES.values())

        def compare_nodes():
            for name in sorted(pending_names):
                if playlist := fetch_playlist(lagging_node, f"match/{name}/playlist.m3u8"):
                    pending_names.remove(name)
                    for uri in ["playlist.m3u8"] + ["0.0.seg"] * ((0, 0) in playlist["parts"]):
                        status, body = fetch(current_node, f"match/{name}/{uri}")
                        if status == 404:
                            failures[f"{name}/{uri}"] = describe_response(status, body)
            return not pending_names

        wait_until(compare_nodes, 15, "the playlists of the merged names")
        return not failures, "no 404 after another node's 200", failures


harness.run_script(check_promise)
