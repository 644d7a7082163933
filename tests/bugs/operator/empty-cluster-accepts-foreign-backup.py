#!/usr/bin/python3
"""OPS-2: another cluster's backup should add no channel to a cluster that has never had one.

The control creates and deletes a channel before the restore.
"""

from harness import Cluster, run_test


def check_promise(program, root_directory, is_control):
    path = root_directory / "other.json"
    other = Cluster(program, root_directory / "other").start_cluster("1,1,1")
    other.create_channel("other")
    other.run_command("cluster", "backup", "--out", path)
    other.run_command("cluster", "down")
    cluster = Cluster(program, root_directory / "own").start_cluster("1,1,1")
    if is_control:
        cluster.create_channel("own")
        cluster.delete_channel("own")
    cluster.run_command("cluster", "restore", "--from", path, check=False)
    return {"channels": []}, {"channels": sorted(cluster.list_channels())}


if __name__ == "__main__":
    run_test(check_promise)
