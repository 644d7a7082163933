#!/usr/bin/python3
"""`node remove` must not report that a removal stays in effect after a drain has cancelled it.

Trigger: `node drain --cabinet` covers the node while it is being removed.
Control: the drain names only the cabinet's other node.
"""

from harness import Cluster, SetupError, poll_until, print_step, run_test


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2,2")
    cluster.create_channel("final")
    node = cluster.get_process(cluster.list_channels()["final"]["replicas"][0])
    controller = cluster.list_processes("controller")[0]
    other_id = next(
        other["id"]
        for other in cluster.list_processes("node")
        if other["cabinet"] == node["cabinet"] and other != node
    )

    def get_lifecycle():
        nodes = cluster.call_admin_api(controller, "GET", "/v1/cluster")[1]["nodes"]
        return next((entry["lifecycle"] for entry in nodes if entry["id"] == node["id"]), "removed")

    removal = cluster.start_command("node", "remove", node["id"], "--timeout", "30s")
    if not poll_until(lambda: get_lifecycle() == "removing", 20, interval_s=0.01):
        raise SetupError(f"lifecycle={get_lifecycle()}, expected removing")
    targets = [other_id] if is_control else ["--cabinet", node["cabinet"]]
    print_step(cluster.run_command("node", "drain", *targets).stdout.strip())
    output = removal.communicate()[0].strip()
    lifecycle = get_lifecycle()
    print_step(f"lifecycle={lifecycle}, node remove: {output}")
    if removal.returncode == 0:
        return {"lifecycle": "removed"}, {"lifecycle": lifecycle}
    expected = "removing" if "removing stays in effect" in output else lifecycle
    return {"lifecycle": expected}, {"lifecycle": lifecycle}


if __name__ == "__main__":
    run_test(check_promise)
