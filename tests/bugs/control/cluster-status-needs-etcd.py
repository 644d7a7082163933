#!/usr/bin/python3
"""API-4: GET /v1/cluster needs no etcd, also at a controller that restarts during the outage.

--control does not restart the controller.
"""

import time

from harness import log, run_test


def check_status(cluster, is_control):
    cluster.start_processes("--cabinets", "4", "--nodes-per-cabinet", "1")
    cluster.create_channel("final")
    for member_id in ("c1-etcd", "c2-etcd"):
        cluster.inject_fault("kill", "--node", member_id)
    if not is_control:
        cluster.inject_fault("restart", "--node", "c4-controller")
    time.sleep(15)
    status, body = cluster.send_request("c4-controller", "GET", "/v1/cluster")
    for command in (("cluster", "status"), ("channel", "show", "final")):
        result = cluster.run_command(
            *command, addresses=[cluster.get_host("c4-controller") + ":9090"]
        )
        log(f"{' '.join(command)} --address: exit {result.returncode} {result.stderr.strip()}")
    return status == 200, "200 from GET /v1/cluster", f"{status} {body if status != 200 else ''}"


run_test(check_status)
