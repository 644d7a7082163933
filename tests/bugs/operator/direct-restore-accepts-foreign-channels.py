#!/usr/bin/python3
"""OPS-2: a direct restore in pages must add no channel of a cluster on other hosts.

Trigger: the nodes and the channels are separate requests. Control: they are one request.
"""

from harness import Cluster, print_step, run_test


def check_promise(program, root_directory, is_control):
    other = Cluster(program, root_directory / "other").start_cluster("1,1,1")
    other.create_channel("other")
    backup = other.call_admin_api(other.get_process("c1-controller"), "GET", "/v1/backup")[1]
    other.run_command("cluster", "down")
    for index, node in enumerate(backup["nodes"]):
        node["host"] = f"127.99.0.{index + 1}"  # Both local clusters have the default addresses.
    cluster = Cluster(program, root_directory / "own").start_cluster("1,1,1")
    cluster.create_channel("own")
    pages = [{kind: backup[kind]} for kind in ("nodes", "channels")]
    controller = cluster.get_process("c1-controller")
    for page in [pages[0] | pages[1]] if is_control else pages:
        print_step(cluster.call_admin_api(controller, "POST", "/v1/restore", page))
    return {"channels": ["own"]}, {"channels": sorted(cluster.list_channels())}


if __name__ == "__main__":
    run_test(check_promise)
