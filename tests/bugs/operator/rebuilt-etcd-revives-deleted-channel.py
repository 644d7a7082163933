#!/usr/bin/python3
"""P23: after etcd is emptied, a deleted channel's key must not publish.

Trigger: the channel's replicas were off during the deletion, and the nodes that know it stay off.
Control: all nodes start.
"""

import shutil
import time

from harness import Cluster, poll_until, print_step, publish_frames, run_test, wait_until


def check_promise(program, root_directory, is_control, erases_controllers=False, stale_count=3):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    key = cluster.create_channel("final")
    replica_ids = cluster.run_json_command("channel", "show", "final")["replicas"]
    node = cluster.get_process(replica_ids[0])
    wait_until(lambda: publish_frames(node, "final", key, 60) == "accepted", "a broadcast")
    key = cluster.run_json_command("channel", "rotate-key", "final")["stream_key"]  # Syncs them.
    stale_ids = replica_ids[:stale_count]
    for node_id in stale_ids:
        cluster.kill_process(node_id)
    is_confirmed = cluster.delete_channel("final")
    if stale_count == 1 and not is_confirmed:
        return {"is_confirmed": True}, {"is_confirmed": False}
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        if process["role"] == "controller" and erases_controllers:
            shutil.rmtree(process["data_directory"])
        if process["role"] == "etcd":
            shutil.rmtree(process["data_directory"])
            cluster.start_process(process, "--initial-cluster-token=second")
        elif process["role"] == "controller" or process["id"] in replica_ids or is_control:
            cluster.start_process(process)
    # `channel list` would also wait for the nodes that stay off.
    backup = ("cluster", "backup", "--out", root_directory / "backup.json")
    wait_until(lambda: cluster.run_command(*backup, check=False).returncode == 0, "etcd")
    time.sleep(3)  # A node gets changes with its next report.
    is_accepted = poll_until(lambda: publish_frames(node, "final", key, 60) == "accepted", 10)
    # The controllers' disks must preserve even a deletion whose command has failed.
    is_revived = bool(is_accepted) and (is_confirmed or not erases_controllers)
    print_step(f"{is_confirmed=}, {is_accepted=}")
    return {"is_revived": False}, {"is_revived": is_revived}


if __name__ == "__main__":
    run_test(check_promise)
