#!/usr/bin/python3
"""Runbook, "Replace a disk": a node with a new disk must get a merge's archive again.

Trigger: `node remove` has retired the two other nodes of the merge. Control: it has not.
The other replicas are stopped at the end, so that only the new disk can serve the segments.
"""

import importlib
import shutil
import time

from harness import Cluster, poll_until, run_test

merge_script = importlib.import_module("remove-drops-merge-archive")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("2,2,2", *merge_script.OPTIONS)
    merge_ids, digests = merge_script.merge_channel(cluster, is_rolled_back=True)
    node = cluster.get_process(merge_ids[0])
    for node_id in [] if is_control else merge_ids[1:]:
        cluster.run_command("node", "remove", node_id)
    replica_ids = cluster.list_channels()["final"]["replicas"]
    merge_script.wait_until_healthy(cluster, replica_ids)
    cluster.kill_process(node["id"])
    shutil.rmtree(node["data_directory"])
    cluster.start_process(node)
    time.sleep(15)

    def list_problems():
        return cluster.run_json_command("channel", "show", "final")["problems"]

    if not poll_until(lambda: not list_problems(), 20):
        return {"problems": []}, {"problems": list_problems()}
    merge_script.wait_until_healthy(cluster, replica_ids)
    for other in cluster.list_processes("node"):
        if other["id"] != node["id"] and other["id"] in replica_ids + merge_ids:
            cluster.kill_process(other["id"])
    return {"lost_segments": {}}, {"lost_segments": merge_script.list_lost_segments(node, digests)}


if __name__ == "__main__":
    run_test(check_promise)
