#!/usr/bin/python3
"""`node remove` must return only once the node's replicas have moved.

etcd is replaced as in the runbook, and a node is added. The former members then return, with the
first controller, which still reads them. In the control, they stay down.
"""

import re
import time
from pathlib import Path

from harness import run_reproduction, wait_until


def replace_ports(text):
    return text.replace(":2379", ":3379").replace(":2380", ":3380")


def reproduce(cluster, is_control):
    cluster.start("--node-option", "repair_mib_per_second=1")
    members = [process for process in cluster.processes if process["role"] == "etcd"]
    controllers = [process for process in cluster.processes if process["role"] == "controller"]
    time.sleep(2)
    for process in controllers + members:
        cluster.inject_fault("kill", process["id"])
    for member in members:
        argv = [replace_ports(re.sub("/data$", "/second-data", text)) for text in member["argv"]]
        cluster.restart_process({**member, "argv": [*argv, "--initial-cluster-token=second"]})
    for controller in controllers[1:]:
        path = cluster.cluster_directory / controller["id"] / "controller.toml"
        path.write_text(replace_ports(path.read_text()))
        Path(controller["data_directory"], "etcd-endpoints").unlink(missing_ok=True)
        cluster.restart_process(controller)
    wait_until(
        lambda: cluster.run_command("channel", "list", check=False).returncode == 0,
        60,
        "a verified etcd",
    )
    cluster.run_command("cluster", "add", "--cabinet", "c4")
    path = cluster.cluster_directory / "c4-n2" / "node.toml"
    path.write_text(path.read_text().replace("slot = 1", "slot = 0"))
    cluster.inject_fault("restart", "c4-n2")
    # c4-n2 replaces c4-n1, in the same slot.
    cluster.run_command("node", "remove", "c4-n1")
    for index in range(40):
        channel = f"channel{index}"
        key = cluster.create_channel(channel, codec="synthetic")["stream_key"]
        if "c4-n2" in cluster.get_channel(channel)["replicas"]:
            break
    else:
        raise RuntimeError("no channel has a replica on c4-n2")
    cluster.run_command("publish", channel, "--key", key, "--frames", "240")
    if not is_control:
        for process in members[:2] + controllers[:1]:
            cluster.restart_process(process)
        wait_until(
            lambda: any(
                event["event"] == "store_fenced"
                for event in cluster.read_events(controllers[0]["id"])
            ),
            60,
            "store_fenced",
        )
    time.sleep(8)
    start_time = time.monotonic()
    result = cluster.run_command("node", "remove", "c4-n2", "--timeout", "80s", check=False)
    duration_s = time.monotonic() - start_time
    replica_ids = cluster.get_channel(channel)["replicas"]
    holder_ids = [
        node["id"]
        for node in cluster.nodes
        if node["id"] != "c4-n2" and list(Path(node["data_directory"]).glob("segments/*-1-0.*"))
    ]
    return (
        result.returncode != 0 or len(holder_ids) >= 3,
        "3 copies on other nodes at exit status 0",
        f"exit status {result.returncode} after {duration_s:.1f} s, {result.stdout.strip()!r}, "
        f"segment 0 is on {holder_ids}, replicas={replica_ids}",
    )


run_reproduction(reproduce)
