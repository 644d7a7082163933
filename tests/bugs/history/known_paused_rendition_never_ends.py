#!/usr/bin/python3
"""After an overload and `channel end`, a rendition's playlist must answer and end (P15, PLAY-10).

No node has the cores for 720p at 60 fps, so it is paused for a session of 12 s. In the control that
session has 30 fps.
"""


import harness
from harness import Cluster, Publisher, fetch


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, ["encoder_cost_mode=timer", "cores=1.0"]) as cluster:
        key = cluster.create_channel("match", ladder="720p:120000:20000,360p:40000:100")
        Publisher("match", key, cluster.nodes, 120).join()
        fps = 30 if is_control else 60
        Publisher("match", key, cluster.nodes, 12 * fps, fps=fps).join()
        cluster.run_command("channel", "end", "match")
        Publisher("match", key, cluster.nodes, 16 * 30).join()
        status, body = fetch(cluster.nodes[0], "match/720p/playlist.m3u8")
        return (
            b"#EXT-X-ENDLIST" in body,
            "200 with EXT-X-ENDLIST",
            harness.describe_response(status, body),
        )


harness.run_script(check_promise)
