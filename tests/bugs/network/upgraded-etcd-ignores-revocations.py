#!/usr/bin/python3
"""SEC-3: after `cluster up` on a directory of 0.3.0, etcd must refuse a revoked controller.

Release 0.3.0 (VMESH_0_3_0_DIRECTORY) creates the cluster. With --control, the write uses a node's
credentials, which etcd has never accepted.
"""

import os
from pathlib import Path

import harness
from etcd_access import check_revocation


def run_test(build_directory, is_control):
    with harness.Cluster(Path(os.environ["VMESH_0_3_0_DIRECTORY"]).resolve()) as cluster:
        cluster.run_command("cluster", "down")
        cluster.program = str(build_directory / "vmesh")
        cluster.run_command("cluster", "up")
        return check_revocation(cluster, is_control)


harness.run_main(run_test)
