#!/usr/bin/python3
"""K11, OBS-3: `last_end` must not blame the broadcaster for a session that lost its quorum.

Two replicas are paused until the node disconnects the RTMP publisher, for at most 30 s. In the
control they are paused for 1 s. A session that survives is ended by `channel end`.
"""

import time

from harness import RtmpClient, read_tags, run_reproduction, wait_until


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 90, fps=10))
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    client = RtmpClient(cluster.nodes[0], "final", key)
    client.start_sending(tags, time.monotonic())
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 40, "segment 0")
    for node in cluster.nodes[1:]:
        cluster.inject_fault("pause", node["id"])
    wait_until(lambda: client.is_closed, 1 if is_control else 30)
    cluster.run_command("fault", "heal")
    if not wait_until(lambda: client.is_closed, 5):
        cluster.run_command("channel", "end", "final", check=False)
    last_end = wait_until(lambda: cluster.get_channel("final").get("last_end"), 60, "last_end")
    return not last_end["cause"].startswith("broadcaster_"), "no broadcaster_* cause", last_end


run_reproduction(reproduce)
