#!/usr/bin/python3
"""With two of three disks failing with EIO, `channel recover` answers channel_has_quorum.

In the control run the processes of those two nodes are also killed.
"""

import time

from harness import Publisher, get_time, log_message, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)
    for node_id in cluster.node_ids:
        cluster.create_ext4_disk(node_id, 512)
    require_condition(
        wait_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 20), "not ready"
    )
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()
    time.sleep(6)
    for node_id in cluster.show_channel("final")["replicas"][:2]:
        cluster.fail_disk(node_id)
        if is_control:
            cluster.stop_process(node_id)
    time.sleep(75)  # Exceeds merge_timeout.
    log_message(f"problems={cluster.show_channel('final')['problems']}")
    metrics = b"".join(
        cluster.fetch_admin_path(process_id, "/metrics")[1]
        for process_id in cluster.processes
        if "controller" in process_id
    )
    log_message(
        [
            line
            for line in metrics.decode().splitlines()
            if line.startswith(("vmesh_channels_without_quorum", "vmesh_under_replicated"))
        ]
    )
    result = cluster.run_command("channel", "recover", "final", check=False)
    recovery_time = get_time()
    has_resumed = wait_until(lambda: publisher.acknowledgement_times[-1] > recovery_time, 15)
    return (
        bool(has_resumed),
        "`channel recover` continues a channel that has one intact disk",
        f"exit status {result.returncode} {result.stderr.strip()!r}, "
        f"has_resumed={bool(has_resumed)}",
    )


run_script(run_scenario)
