#!/usr/bin/python3
"""`cluster restore` must not keep a record that is older than the backup's.

Trigger: every disk is lost except that of a node which was off during the changes before the
backup. Control: that node's disk is lost too.
"""

import shutil
import time

from harness import Cluster, print_step, publish_frames, run_test


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")
    node, stale_node = cluster.get_process("c1-n1"), cluster.get_process("c4-n1")
    old_key = cluster.create_channel("rotated")
    cluster.create_channel("retired")
    time.sleep(3)
    cluster.kill_process(stale_node["id"])
    new_key = cluster.run_json_command("channel", "rotate-key", "rotated")["stream_key"]
    cluster.run_command("channel", "delete", "retired")
    backup_path = root_directory / "backup.json"
    cluster.run_command("cluster", "backup", "--out", backup_path)
    cluster.run_command("cluster", "down")

    for process in cluster.list_processes():
        if process["id"] != stale_node["id"] or is_control:
            shutil.rmtree(process["data_directory"])
    for member in cluster.list_processes("etcd"):
        cluster.start_process(member, "--initial-cluster-token=second")
    cluster.run_command("cluster", "up")
    time.sleep(8)
    print_step(cluster.run_command("cluster", "restore", "--from", backup_path).stdout.strip())
    cluster.run_command("channel", "recover", "rotated")
    time.sleep(2)
    got = {
        "channels": sorted(cluster.list_channels()),
        "replaced_key": publish_frames(node, "rotated", old_key, 60),
        "new_key": publish_frames(node, "rotated", new_key, 60),
    }
    return {"channels": ["rotated"], "replaced_key": "unauthorized", "new_key": "accepted"}, got


if __name__ == "__main__":
    run_test(check_promise)
