#!/usr/bin/python3
"""OPS-5: `channel list` must fail or list a channel that an intact node still has.

Trigger: three cabinets lose every disk, and start without the fourth. Control: all four start.
"""

import shutil
import time

from harness import Cluster, poll_until, run_test, wait_until


def check_promise(program, root_directory, is_control, options=()):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1", *options)
    cluster.create_channel("final")
    path = cluster.directory / "c4-n1/data/directory"
    wait_until(lambda: path.exists() and b"final" in path.read_bytes(), "the saved directory")
    time.sleep(3)  # That copy may still be of the unfinished creation, which no list shows.
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        if process["cabinet"] != "c4":
            shutil.rmtree(process["data_directory"])
        if process["role"] == "etcd":
            cluster.start_process(process, "--initial-cluster-token=second")
        elif process["cabinet"] != "c4" or is_control:
            cluster.start_process(process)

    def is_answered():
        return cluster.run_command("channel", "list", check=False).returncode == 0

    if not poll_until(is_answered, 20):
        cluster.start_process(cluster.get_process("c4-controller"))
        if not poll_until(is_answered, 10):
            cluster.start_process(cluster.get_process("c4-n1"))
            wait_until(is_answered, "a list, once the intact node runs")
    return {"is_listed": True}, {"is_listed": "final" in cluster.list_channels()}


if __name__ == "__main__":
    run_test(check_promise)
