#!/usr/bin/python3
"""K14, SEC-3: as empty-node-accepts-revoked-id, but the node reaches only two revoked nodes.

A revoked node is isolated until it reaches three of the five cabinets, so until the restarted node
answers it. Control: that node keeps its data directory.
"""

import time

from harness import require_condition, run_script, wait_until

REVOKED_IDS = ("c1-n1", "c2-n1")


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)

    def has_saved_all_nodes(node_id):
        path = cluster.get_data_directory(node_id) / "directory"
        content = path.read_bytes() if path.exists() else b""
        return all(other_id.encode() in content for other_id in cluster.node_ids)

    require_condition(
        wait_until(lambda: all(map(has_saved_all_nodes, cluster.node_ids)), 60), "no directory"
    )
    for node_id in REVOKED_IDS:
        cluster.stop_process(node_id)
    for node_id in REVOKED_IDS:
        cluster.run_command("credentials", "revoke", node_id)
    time.sleep(5)  # SEC-3 allows 2 s.
    for process_id in cluster.processes:
        cluster.stop_process(process_id)
    for node_id in REVOKED_IDS:
        cluster.start_process(node_id)

    def is_isolated():
        return b"isolated" in cluster.fetch_admin_path("c1-n1", "/readyz")[1]

    require_condition(wait_until(is_isolated, 60), cluster.fetch_admin_path("c1-n1", "/readyz"))
    if not is_control:
        cluster.erase_data("c3-n1")
    cluster.start_process("c3-n1")
    is_answered = bool(wait_until(lambda: not is_isolated(), 25))
    return not is_answered, "the revoked node stays isolated", f"{is_answered=}"


if __name__ == "__main__":
    run_script(run_scenario)
