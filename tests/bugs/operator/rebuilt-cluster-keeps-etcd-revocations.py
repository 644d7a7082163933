#!/usr/bin/python3
"""A cluster whose data directories are all emptied must start with a formerly revoked controller.

The control revokes nothing.
"""

import shutil
import time

from harness import Cluster, run_test


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1")
    if not is_control:
        cluster.run_command("credentials", "revoke", "c1-controller")
    time.sleep(3)  # SEC-3 allows 2 s.
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        shutil.rmtree(process["data_directory"])
    return {"error": ""}, {"error": cluster.run_command("cluster", "up", check=False).stderr}


if __name__ == "__main__":
    run_test(check_promise)
