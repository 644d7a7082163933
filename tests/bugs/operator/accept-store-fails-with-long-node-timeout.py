#!/usr/bin/python3
"""OPS-5, CFG-1: `cluster accept-store` must succeed, and mark the lost nodes down.

Trigger: node_timeout=20s, with the nodes of four of seven cabinets lost. Control: node_timeout=10s.
"""

import time

from harness import Cluster, print_step, run_test


def check_promise(program, root_directory, is_control):
    option = "node_timeout=10s" if is_control else "node_timeout=20s"
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("1,1,1,1,1,1,1", "--controller-option", option)
    cluster.create_channel("final")
    time.sleep(2)
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        if process["cabinet"] in ("c1", "c2", "c3"):
            cluster.start_process(process)
    time.sleep(5)
    result = cluster.run_command("cluster", "accept-store", check=False)
    print_step(f"accept-store exited with {result.returncode}: {result.stdout}{result.stderr}")
    controller = cluster.get_process("c1-controller")
    nodes = cluster.call_admin_api(controller, "GET", "/v1/cluster")[1]["nodes"]
    got = {
        "exit_status": result.returncode,
        "marked_down_count": sum(node.get("marked_down", False) for node in nodes),
    }
    return {"exit_status": 0, "marked_down_count": 4}, got


if __name__ == "__main__":
    run_test(check_promise)
