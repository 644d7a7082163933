#!/usr/bin/python3
"""OPS-2: another cluster's backup should add no channel to a cluster that has its own.

The control restores the cluster's own backup.
"""

from harness import Cluster, run_test


def check_promise(program, root_directory, is_control):
    for name in ("other", "own"):
        cluster = Cluster(program, root_directory / name).start_cluster("1,1,1")
        cluster.create_channel(name)
        cluster.run_command("cluster", "backup", "--out", root_directory / f"{name}.json")
        if name == "other":
            cluster.run_command("cluster", "down")
    path = root_directory / ("own.json" if is_control else "other.json")
    cluster.run_command("cluster", "restore", "--from", path, check=False)
    return {"channels": ["own"]}, {"channels": sorted(cluster.list_channels())}


if __name__ == "__main__":
    run_test(check_promise)
