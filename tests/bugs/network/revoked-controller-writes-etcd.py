#!/usr/bin/python3
"""K14, SEC-3: the local cluster's etcd must refuse a write with a revoked controller's credentials.

With --control, the write uses a node's credentials, which etcd has never accepted.
"""

import harness
from etcd_access import check_revocation


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        return check_revocation(cluster, is_control)


harness.run_main(run_test)
