#!/usr/bin/python3
"""A node that returns after the runbook's "Every disk is lost" must serve the recovered channel.

Trigger: it keeps its data directory, and the new etcd's revision has passed the former one's.
Control: its data directory is empty.
"""

import re
import time

from harness import Publisher, require_condition, run_script, wait_until


def fetch_playlist_status(cluster, node_id):
    status, body = cluster.fetch_path(node_id, "final/index.m3u8?relative=1")
    match = re.search(r"[\w.]+/playlist\.m3u8", body.decode())
    return cluster.fetch_path(node_id, f"final/{match[0]}")[0] if match else status


def advance_revision(cluster, cycle_count):
    for _ in range(cycle_count):
        cluster.create_channel("temporary")
        cluster.run_command("channel", "delete", "temporary")


def run_scenario(cluster, is_control):
    cluster.start_cluster(4)
    advance_revision(cluster, 10)
    stream_key = cluster.create_channel("final")
    replicas = cluster.show_channel("final")["replicas"]
    edge_id = next(node_id for node_id in cluster.node_ids if node_id not in replicas)
    cluster.run_command("cluster", "backup", "--out", cluster.root / "backup.json")
    time.sleep(4)  # Every node saves the channel's record.
    for process_id in cluster.processes:
        cluster.stop_process(process_id)
    for process_id in cluster.processes.keys() - {edge_id}:
        cluster.erase_data(process_id)
        cluster.start_process(process_id)
    require_condition(wait_until(lambda: cluster.is_ready("c1-controller"), 40), "no controller")
    cluster.run_command("cluster", "restore", "--from", cluster.root / "backup.json")
    cluster.run_command("channel", "recover", "final")
    advance_revision(cluster, 25)
    Publisher(cluster, "final", stream_key).start()
    require_condition(
        wait_until(lambda: fetch_playlist_status(cluster, replicas[0]) == 200, 20),
        f"{replicas[0]} serves no playlist",
    )
    if is_control:
        cluster.erase_data(edge_id)
    cluster.start_process(edge_id)
    is_served = bool(wait_until(lambda: fetch_playlist_status(cluster, edge_id) == 200, 30))
    is_ready = cluster.is_ready(edge_id)
    got = f"status={fetch_playlist_status(cluster, edge_id)}, is_ready={is_ready}"
    return is_served or not (is_ready or is_control), "status=200, or a refused node", got


if __name__ == "__main__":
    run_script(run_scenario)
