#!/usr/bin/python3
"""`node remove` must move the replica of a node whose disk blocks writes.

Trigger: the node's file system is frozen. Control: it is healthy.
"""

import time

from harness import Publisher, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(4, controller_options=["replica_timeout=5s"])
    for node_id in cluster.node_ids:
        cluster.create_ext4_disk(node_id, 500)
        require_condition(wait_until(lambda: cluster.is_ready(node_id), 30), f"{node_id} unready")
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()
    require_condition(wait_until(lambda: len(publisher.acknowledgement_times) > 20, 30), "no ACK")
    node_id = cluster.show_channel("final")["replicas"][0]
    if not is_control:
        cluster.freeze_disk(node_id)
    time.sleep(8)
    result = cluster.run_command("node", "remove", node_id, "--timeout", "50s", check=False)
    replicas = cluster.show_channel("final")["replicas"]
    got = f"replicas={replicas}, {(result.stdout + result.stderr).strip()}"
    is_removed = result.returncode == 0 and node_id not in replicas
    return is_removed, f"success, and replicas without {node_id}", got


if __name__ == "__main__":
    run_script(run_scenario)
