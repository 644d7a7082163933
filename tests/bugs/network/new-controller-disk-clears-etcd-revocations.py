#!/usr/bin/python3
"""SEC-3: etcd must refuse a revoked controller while another controller gets a new disk.

Trigger: c2-controller starts with an empty data directory, while the other controllers are down.
Control: it keeps its data directory.
"""

import shutil
import time

import harness
from etcd_access import check_revocation, write_key


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        if not check_revocation(cluster, False)[0]:
            raise harness.SetupError("etcd accepts the revoked controller before the trigger")
        controllers = cluster.list_processes("controller")
        for controller in controllers:
            cluster.run_command("fault", "kill", "--node", controller["id"])
        if not is_control:
            shutil.rmtree(controllers[1]["data_directory"])
        cluster.start_child(controllers[1]["argv"])
        deadline = time.monotonic() + 30
        while not (is_written := write_key(cluster, "c1-controller")):
            if time.monotonic() > deadline:
                break
            time.sleep(1)
        return not is_written, "etcd refuses the write", f"{is_written=}"


harness.run_main(run_test)
