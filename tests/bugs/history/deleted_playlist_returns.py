#!/usr/bin/python3
"""A viewer's playlist must not go backwards at a node that has no quorum.

A channel is ended. While one replica has lost its peers, the channel is deleted, created again and
broadcast. A viewer of the new broadcast then sends a plain reload to that replica.
The control omits `channel end`.
"""

import time

import harness
from harness import Cluster, Publisher, fetch_playlist


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 5, 1) as cluster:
        key = cluster.create_channel("match")
        replica = cluster.get_process(cluster.get_channel("match")["replicas"][0])
        others = [node for node in cluster.nodes if node is not replica]
        Publisher("match", key, others, 120).join()
        if not is_control:
            cluster.run_command("channel", "end", "match")
        time.sleep(2)
        cluster.add_partition(
            "fault", [replica], peers=[item for item in cluster.processes if item is not replica]
        )
        time.sleep(6)
        cluster.run_command("channel", "delete", "match")
        Publisher("match", cluster.create_channel("match"), others, 3000)
        time.sleep(7)
        name = cluster.get_channel("match")["renditions"]["source"]["name"]
        seen = fetch_playlist(others[0], f"match/{name}/playlist.m3u8")
        playlist = fetch_playlist(replica, "match/source/playlist.m3u8")
        expected = f"503, or a live playlist that ends at {seen['end']} or later"
        if not playlist:
            return True, expected, "no playlist"
        return (
            playlist["end"] >= seen["end"] and not playlist["ended"],
            expected,
            f"200, [{playlist['first']},{playlist['end']}), EXT-X-ENDLIST={playlist['ended']}",
        )


harness.run_script(check_promise)
