#!/usr/bin/python3
"""K2: two etcd clusters with one cluster id must not both confirm the creation of one channel.

Three of seven cabinets are partitioned off, and their etcd member restarts with
--force-new-cluster. The operator runs `cluster accept-store` there, which the control omits.
"""

import subprocess
import time

from harness import drop_packets, log, run_reproduction, wait_until

MINORITY = "{127.77.3.0/24, 127.77.6.0/24, 127.77.7.0/24}"
MAJORITY = "{127.77.1.0/24, 127.77.2.0/24, 127.77.4.0/24, 127.77.5.0/24}"


def run_at_controller(cluster, cabinet_index, *arguments):
    """Return whether the command succeeds within 15 s at that cabinet's controller."""
    command = [cluster.vmesh, *arguments, "--address", f"127.77.{cabinet_index}.251:9090",
               "--credentials", cluster.cluster_directory / "admin-credentials"]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=15)
    except subprocess.TimeoutExpired:
        return False
    log(f"c{cabinet_index} {arguments}: {result.returncode} {result.stderr}")
    return result.returncode == 0


def create_channel(cluster, cabinet_index):
    return run_at_controller(cluster, cabinet_index, "channel", "create", "final",
                             "--idempotency-key", f"creation-in-cabinet-{cabinet_index}")


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=7)
    with drop_packets(f"ip saddr {MINORITY} ip daddr {MAJORITY}",
                      f"ip saddr {MAJORITY} ip daddr {MINORITY}",
                      "ip daddr 127.77.3.252 tcp dport 2380"):
        cluster.inject_fault("kill", "c3-etcd")
        etcd = next(process for process in cluster.processes if process["id"] == "c3-etcd")
        cluster.restart_process({**etcd, "argv": [*etcd["argv"], "--force-new-cluster"]})
        time.sleep(10)  # Exceeds node_timeout.
        wait_until(lambda: create_channel(cluster, 1), 60, "the majority's creation")
        if not is_control:
            wait_until(lambda: run_at_controller(cluster, 3, "cluster", "accept-store"), 15)
        is_confirmed = bool(wait_until(lambda: create_channel(cluster, 3), 10))
    return not is_confirmed, "the minority confirms no second creation", f"{is_confirmed=}"


run_reproduction(reproduce)
