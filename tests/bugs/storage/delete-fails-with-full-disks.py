#!/usr/bin/python3
"""DISK-5, CLI-5: `channel delete` must succeed although the disks of two of three nodes are full.

In the control run one disk is full.
"""

import subprocess

from harness import get_time, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
        path = cluster.get_data_directory(node_id)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", path])
        cluster.start_process(node_id)
    require_condition(
        wait_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 30), "not ready"
    )
    cluster.create_channel("final")
    for node_id in cluster.node_ids[: 1 if is_control else 2]:
        cluster.fill_disk(node_id)
    start_time = get_time()
    result = cluster.run_command("channel", "delete", "final", check=False)
    got = f"exit status {result.returncode} after {get_time() - start_time:.0f} s {result.stderr!r}"
    return result.returncode == 0, "exit status 0", got


run_script(run_scenario)
