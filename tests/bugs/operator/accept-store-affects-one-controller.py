#!/usr/bin/python3
"""`cluster accept-store` must end a new cluster's wait at every controller.

Trigger: one of four configured cabinets is not yet running. Control: it runs.
"""

import shutil

from harness import Cluster, poll_until, run_test, wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")
    cluster.run_command("cluster", "down")
    processes = [p for p in cluster.list_processes() if p["cabinet"] != "c4" or is_control]
    for process in processes:
        shutil.rmtree(process["data_directory"])
        cluster.start_process(process)

    def are_nodes_ready():
        nodes = [process for process in processes if process["role"] == "node"]
        return all(cluster.call_admin_api(node, "GET", "/readyz")[0] == 200 for node in nodes)

    def list_refusing_controllers():
        return [
            process["id"]
            for process in processes
            if process["role"] == "controller"
            and cluster.call_admin_api(process, "GET", "/v1/channels")[0] != 200
        ]

    wait_until(are_nodes_ready, "/readyz 200 at every node")
    cluster.run_command("cluster", "accept-store")
    poll_until(lambda: not list_refusing_controllers(), 20)
    return {"refusing_controllers": []}, {"refusing_controllers": list_refusing_controllers()}


if __name__ == "__main__":
    run_test(check_promise)
