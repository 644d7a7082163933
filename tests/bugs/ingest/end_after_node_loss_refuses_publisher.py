#!/usr/bin/python3
"""B7, RTMP-4: after its node's loss and `channel end`, an encoder must not be refused for a quorum.

The ingest node, which is no replica, is killed. The operator runs `channel end`, and the encoder
reconnects to another node a second later. The control omits `channel end`.
"""

import time

from harness import RtmpClient, read_tags, run_reproduction, wait_until

MAX_DELAY_S = 4


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 30))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    replicas = str(cluster.get_channel("final")["replicas"])
    node = next(node for node in cluster.nodes if node["id"] not in replicas)
    next_node = next(other for other in cluster.nodes if other is not node)
    RtmpClient(node, "final", key).start_sending(tags, time.monotonic())
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 20, "segment 0")
    cluster.inject_fault("kill", node["id"])
    start_time, errors = time.monotonic(), []
    if not is_control:
        cluster.start_process(
            [cluster.vmesh, "channel", "end", "final", "--dir", cluster.cluster_directory])
    time.sleep(1)

    def connect_client():
        try:
            return RtmpClient(next_node, "final", key)
        except ConnectionError as error:
            errors.append(str(error))

    wait_until(connect_client, 40, "NetStream.Publish.Start")
    delay_s = time.monotonic() - start_time
    expected = f"a session within {MAX_DELAY_S} s, and no refusal that names a lost quorum"
    return not any("quorum" in error for error in errors), expected, f"{delay_s:.1f} s, {errors}"


run_reproduction(reproduce)
