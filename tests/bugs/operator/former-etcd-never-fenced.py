#!/usr/bin/python3
"""OPS-6, OBS-7: a controller that returns with a former etcd must log and export `store_fenced`.

Two of ten cabinets fail with etcd's quorum, etcd is rebuilt as in the runbook, and they return.
Trigger: c1 and c3, whose controllers no cabinet prefers. Control: c1 and c2; c3 prefers c2's.
"""

import re
import time
from pathlib import Path

from harness import Cluster, poll_until, print_step, run_test, wait_until


def replace_ports(text):
    return text.replace(":2379", ":3379").replace(":2380", ":3380")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster(",".join("1" * 10))
    cluster.create_channel("final")
    lost_cabinets = ("c1", "c2" if is_control else "c3")
    members, controllers = cluster.list_processes("etcd"), cluster.list_processes("controller")
    lost = [process for process in cluster.list_processes() if process["cabinet"] in lost_cabinets]
    for process_id in {process["id"] for process in lost + members + controllers}:
        cluster.kill_process(process_id)
    for member in members:  # Other ports stand for other hosts.
        argv = [replace_ports(re.sub("/data$", "/second-data", text)) for text in member["argv"]]
        cluster.start_process({**member, "argv": [*argv, "--initial-cluster-token=second"]})
    for controller in controllers:
        if controller not in lost:
            path = cluster.directory / controller["id"] / "controller.toml"
            path.write_text(replace_ports(path.read_text()))
            Path(controller["data_directory"], "etcd-endpoints").unlink(missing_ok=True)
            cluster.start_process(controller)
    wait_until(
        lambda: cluster.run_command("channel", "list", check=False).returncode == 0,
        "a verified etcd",
        60,
    )
    cluster.create_channel("second")

    # A node that is still searching for a controller could reach a former one by chance.
    for role, delay_s in (("node", 15), ("etcd", 3), ("controller", 0)):
        for process in lost:
            if process["role"] == role:
                cluster.start_process(process)
        time.sleep(delay_s)
    returned = [controller for controller in controllers if controller in lost]

    def list_flags(name):
        replies = [cluster.call_admin_api(process, "GET", "/v1/cluster") for process in returned]
        return [body.get(name) for _, body in replies]

    wait_until(
        lambda: all(map(any, zip(list_flags("store_available"), list_flags("store_fenced")))),
        "the former etcd's quorum",
    )
    poll_until(lambda: all(list_flags("store_fenced")), 40, 1)
    print_step(cluster.call_admin_api(returned[0], "GET", "/v1/channels"))
    return {"store_fenced": [True, True]}, {"store_fenced": list_flags("store_fenced")}


if __name__ == "__main__":
    run_test(check_promise)
