#!/usr/bin/python3
"""Without controllers, a ready node must serve a channel that was recovered while it was down.

Trigger: a node without a replica is down during `channel recover`.
Control: it goes down after the recovery.
"""

import re
import time

from harness import Publisher, require_condition, run_script, wait_until


def fetch_playlist_status(cluster, node_id):
    status, body = cluster.fetch_path(node_id, "final/index.m3u8?relative=1")
    match = re.search(r"[\w.]+/playlist\.m3u8", body.decode())
    return cluster.fetch_path(node_id, f"final/{match[0]}")[0] if match else status


def run_scenario(cluster, is_control):
    cluster.start_cluster(4)
    stream_key = cluster.create_channel("final")
    replicas = cluster.show_channel("final")["replicas"]
    edge_id = next(node_id for node_id in cluster.node_ids if node_id not in replicas)
    time.sleep(4)  # Every node saves the channel's record.
    if not is_control:
        cluster.stop_process(edge_id)
    for node_id in replicas[:2]:
        cluster.stop_process(node_id)
        cluster.erase_data(node_id)
    for node_id in replicas[:2]:
        cluster.start_process(node_id)

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    require_condition(wait_until(recover_channel, 40), "`channel recover` failed")
    Publisher(cluster, "final", stream_key).start()
    time.sleep(5)
    for process_id, process in cluster.processes.items():
        if process["role"] == "controller" or process_id == edge_id:
            cluster.stop_process(process_id)
    cluster.start_process(edge_id)
    require_condition(
        wait_until(lambda: fetch_playlist_status(cluster, replicas[2]) == 200, 20),
        f"{replicas[2]} serves no playlist",
    )
    is_served = bool(wait_until(lambda: fetch_playlist_status(cluster, edge_id) == 200, 25))
    got = f"status={fetch_playlist_status(cluster, edge_id)}, is_ready={cluster.is_ready(edge_id)}"
    return is_served, "status=200 within 25 s", got


if __name__ == "__main__":
    run_script(run_scenario)
