#!/usr/bin/python3
"""K14, SEC-3, API-5: a node with an empty disk must not answer a revoked node.

The revoked node's /readyz shows whether any peer answers it. Trigger: a peer restarts with an empty
data directory while the controllers are down. Control: the peer keeps its data directory.
"""

from harness import require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    cluster.create_channel("final")
    cluster.run_command("credentials", "revoke", "c1-n1")
    require_condition(wait_until(lambda: not cluster.is_ready("c1-n1"), 60), "c1-n1 stays ready")
    for process_id in ("c1-controller", "c2-controller", "c3-controller", "c2-n1"):
        cluster.stop_process(process_id)
    if not is_control:
        cluster.erase_data("c2-n1")
    cluster.start_process("c2-n1")
    is_ready = bool(wait_until(lambda: cluster.is_ready("c1-n1"), 25))
    return not is_ready, "the revoked node stays isolated", f"{is_ready=}"


if __name__ == "__main__":
    run_script(run_scenario)
