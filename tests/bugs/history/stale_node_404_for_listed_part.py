#!/usr/bin/python3
"""A node without a quorum must answer 503, not 404, for a part that other nodes list and serve.

While one node is cut off, a channel is deleted and created again with --low-latency.
In the control the first channel has --low-latency too.
"""

import harness
from harness import Cluster, Publisher, describe_response, fetch, fetch_playlist, wait_until

PLAYLIST = "match/source/playlist.m3u8"


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1) as cluster:
        cluster.create_channel("match", *["--low-latency"] * is_control)
        *others, stale_node = cluster.nodes
        wait_until(lambda: fetch_playlist(stale_node, PLAYLIST), 10, "the first channel")
        peers = [process for process in cluster.processes if process is not stale_node]
        cluster.add_partition("fault", [stale_node], peers=peers)
        cluster.run_command("channel", "delete", "match")
        Publisher("match", cluster.create_channel("match", "--low-latency"), others, 900)

        def find_served_part():
            status, body = fetch(others[0], "match/index.m3u8?relative=1")
            names = [line.split("/")[0] for line in body.decode().splitlines() if "/play" in line]
            playlist = names and fetch_playlist(others[0], f"match/{names[-1]}/playlist.m3u8")
            if status != 200 or not playlist or not playlist["parts"]:
                return None
            path = f"match/{names[-1]}/{min(playlist['parts'].values())[0]}"
            return fetch(others[0], path)[0] == 200 and path

        path = wait_until(find_served_part, 20, "a listed part")
        status, body = fetch(stale_node, path)
        return status in (200, 503), f"200 or 503 for {path}", describe_response(status, body)


harness.run_script(check_promise)
