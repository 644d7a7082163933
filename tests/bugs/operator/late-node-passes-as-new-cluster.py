#!/usr/bin/python3
"""OPS-5, P5: a name whose record only a late node has must not get a second body for a URL.

Trigger: etcd and three cabinets lose their disks. The fourth keeps its disks, and its controller
starts with the others, but its node up to 45 s later. Control: that node starts at once.
"""

import shutil
import time

from harness import Cluster, fetch_digests, list_segments, poll_until, print_step, publish_frames
from harness import run_test, wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")

    def publish_segments(node):
        publish_frames(node, "final", cluster.create_channel("final"), 120)
        paths = wait_until(lambda: list_segments(node, "final/source"), "a listed segment")
        return fetch_digests(node, paths)

    def is_answered():
        return cluster.run_command("channel", "list", check=False).returncode == 0

    first_digests = publish_segments(cluster.get_process("c1-n1"))
    late_node = cluster.get_process(cluster.list_channels()["final"]["replicas"][0])
    time.sleep(2)
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        if process["cabinet"] != late_node["cabinet"] or process["role"] == "etcd":
            shutil.rmtree(process["data_directory"])
        if process["role"] == "etcd":
            cluster.start_process(process, "--initial-cluster-token=second")
        elif process["id"] != late_node["id"] or is_control:
            cluster.start_process(process)
    if not poll_until(is_answered, 45):
        cluster.start_process(late_node)
        wait_until(is_answered, "a list, once the intact node runs")
    changed_paths = []
    if "final" not in cluster.list_channels():
        print_step("`channel list` succeeds without the channel, so it is created again")
        node = next(n for n in cluster.list_processes("node") if n["id"] != late_node["id"])
        digests = publish_segments(node).items()
        changed_paths = [path for path, got in digests if first_digests.get(path, got) != got]
    return {"changed_paths": []}, {"changed_paths": changed_paths}


if __name__ == "__main__":
    run_test(check_promise)
