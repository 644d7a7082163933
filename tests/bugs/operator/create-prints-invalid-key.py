#!/usr/bin/python3
"""API-2: a stream key that `channel create` prints must be the channel's key.

Trigger: a restored etcd lacks a channel of that name, because two stale nodes started 15 s before
the other four. Control: all six start together. `channel_exists` keeps the promise.
"""

import json
import shutil
import time

from harness import Cluster, poll_until, print_step, publish_frames, run_test, wait_until

STALE_IDS = ("c1-n2", "c2-n2")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    node = cluster.get_process("c3-n1")
    cluster.create_channel("earlier")
    cluster.run_command("cluster", "down")
    for process in cluster.list_processes():
        if process["role"] == "etcd":
            shutil.copytree(process["data_directory"], root_directory / process["id"] / "data")
        if process["id"] not in STALE_IDS:
            cluster.start_process(process)
    wait_until(lambda: cluster.run_command("channel", "list", check=False).returncode == 0, "etcd")
    stream_key = cluster.create_channel("final")
    cluster.run_command("cluster", "down")

    for process in cluster.list_processes():
        if process["role"] == "etcd":
            shutil.rmtree(process["data_directory"])
            shutil.move(root_directory / process["id"] / "data", process["data_directory"])
        if process["role"] != "node" or process["id"] in STALE_IDS or is_control:
            cluster.start_process(process)
    time.sleep(15)
    cluster.run_command("cluster", "up")
    time.sleep(20)
    result = cluster.run_command("channel", "create", "final", "--json", check=False)
    print_step(f"create exited with {result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode == 0:
        print_step(f"earlier key: {publish_frames(node, 'final', stream_key, 1)}")
        stream_key = json.loads(result.stdout)["stream_key"]
    poll_until(lambda: publish_frames(node, "final", stream_key, 1) == "accepted", 15)
    return "accepted", publish_frames(node, "final", stream_key, 1)


if __name__ == "__main__":
    run_test(check_promise)
