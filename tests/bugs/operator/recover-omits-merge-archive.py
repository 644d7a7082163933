#!/usr/bin/python3
"""OPS-19: after `channel recover`, the new replicas must copy the segments of a merge's archive.

Trigger: the merge has an archive, as in remove-drops-merge-archive. Control: it has none.
Both runs replace the survivor's disk once the runbook's two checks pass.
"""

import importlib
import shutil
import time

from harness import Cluster, SetupError, run_test, wait_until

merge_script = importlib.import_module("remove-drops-merge-archive")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("2,2,2", *merge_script.OPTIONS)
    replica_ids, digests = merge_script.merge_channel(cluster, is_rolled_back=not is_control)
    survivor = cluster.get_process(replica_ids.pop())

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    for node_id in replica_ids:
        cluster.kill_process(node_id)
    wait_until(recover_channel, "a recovery")
    time.sleep(10)
    merge_script.wait_until_healthy(cluster, [survivor["id"]])
    if lost := merge_script.list_lost_segments(survivor, digests):
        raise SetupError(f"the recovery has lost {lost}")
    for node in cluster.list_processes("node"):  # A restart empties the node's cache.
        if node["id"] not in [survivor["id"], *replica_ids]:
            cluster.kill_process(node["id"])
            cluster.start_process(node)
            wait_until(lambda: cluster.call_admin_api(node, "GET", "/readyz")[0] == 200, "/readyz")
    merge_script.wait_until_healthy(cluster, [survivor["id"]])
    cluster.kill_process(survivor["id"])
    shutil.rmtree(survivor["data_directory"])
    cluster.start_process(survivor)
    merge_script.wait_until_healthy(cluster, [survivor["id"]])
    lost = merge_script.list_lost_segments(survivor, digests)
    return {"lost_segments": {}}, {"lost_segments": lost}


if __name__ == "__main__":
    run_test(check_promise)
