#!/usr/bin/python3
"""P23b: an etcd that is restored from a copy must lose no channel that the nodes know.

Trigger: two of six nodes were off since before the copy, and start 15 s before the other four.
Control: all six start together. The checks run when all six are up.
"""

import shutil
import time

from harness import Cluster, fetch_digests, list_segments, poll_until, print_step
from harness import publish_frames, run_test, wait_until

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
    wait_until(lambda: publish_frames(node, "final", stream_key, 180) == "accepted", "a broadcast")
    wait_until(lambda: len(list_segments(node, "final/source")) >= 3, "three segments")
    digests = fetch_digests(node, list_segments(node, "final/source"))
    cluster.run_command("cluster", "down")

    for process in cluster.list_processes():
        if process["role"] == "etcd":
            shutil.rmtree(process["data_directory"])
            shutil.move(root_directory / process["id"] / "data", process["data_directory"])
        if process["role"] != "node" or process["id"] in STALE_IDS or is_control:
            cluster.start_process(process)
    time.sleep(15)
    cluster.run_command("cluster", "up")
    is_listed = poll_until(lambda: "final" in cluster.list_channels(), 20, interval_s=1)
    print_step(f"store_rolled_back_count={len(cluster.read_events('store_rolled_back'))}")
    stale_node = cluster.get_process(STALE_IDS[0])
    got = {"is_listed": is_listed, "segments": fetch_digests(stale_node, digests)}
    return {"is_listed": True, "segments": digests}, got


if __name__ == "__main__":
    run_test(check_promise)
