#!/usr/bin/python3
"""A node that was off during "Every disk is lost" must not undo the changes made after it.

Trigger: one node without a replica keeps its data directory, and starts after the procedure.
Control: the same node starts with an empty data directory.
"""

import shutil
import time

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")
    old_key = cluster.create_channel("final")
    cluster.create_channel("retired")
    replica_ids = cluster.list_channels()["final"]["replicas"]
    nodes = cluster.list_processes("node")
    late_node = next(node for node in nodes if node["id"] not in replica_ids)
    node = cluster.get_process(replica_ids[0])
    print_step(
        "ending 25 broadcasts of each channel, so that etcd has the revision of a used cluster"
    )
    for _ in range(25):
        commands = [cluster.start_command("channel", "end", name) for name in ("final", "retired")]
        for command in commands:
            command.communicate()
    backup_path = root_directory / "backup.json"
    cluster.run_command("cluster", "backup", "--out", backup_path)
    time.sleep(2)
    cluster.run_command("cluster", "down")

    print_step(f"starting a new cluster without {late_node['id']}")
    for process in cluster.list_processes():
        if process != late_node or is_control:
            shutil.rmtree(process["data_directory"])
        if process["role"] == "etcd":
            cluster.start_process(process, "--initial-cluster-token=second")
        elif process != late_node:
            cluster.start_process(process)
    wait_until(lambda: cluster.run_command("channel", "list", check=False).returncode == 0, "etcd")
    time.sleep(3)
    cluster.run_command("cluster", "restore", "--from", backup_path)
    cluster.run_command("channel", "recover", "final")
    new_key = cluster.run_json_command("channel", "rotate-key", "final")["stream_key"]
    cluster.run_command("channel", "delete", "retired")
    wait_until(lambda: publish_frames(node, "final", new_key, 180) == "accepted", "a broadcast")
    wait_until(lambda: len(list_segments(node, "final/source")) == 3, "three segments")
    paths = list_segments(node, "final/source")
    digests = fetch_digests(node, paths)
    print_step(f"saved and listed: {digests}")

    def count_segment_files():
        return len(list(cluster.directory.glob("*/data/segments/*")))

    print_step(f"starting {late_node['id']}; segment_file_count={count_segment_files()}")
    cluster.start_process(late_node)
    time.sleep(15)
    print_step(f"segment_file_count={count_segment_files()}")
    served = fetch_digests(cluster.get_process(replica_ids[1]), paths)
    print_step(f"served: {served}")
    got = {
        "channels": sorted(cluster.list_channels()),
        "served_segment_count": sum(served[path] == digests[path] for path in paths),
        "new_key": publish_frames(node, "final", new_key, 1, timeout_s=5),
    }
    got["is_replaced_key_refused"] = publish_frames(node, "final", old_key, 1, 5) == "unauthorized"
    processes = cluster.run_json_command("cluster", "status")["processes"]
    got["crashed_ids"] = [process["id"] for process in processes if process["state"] != "running"]
    expected = {
        "channels": ["final"],
        "served_segment_count": 3,
        "new_key": "accepted",
        "is_replaced_key_refused": True,
        "crashed_ids": [],
    }
    return expected, got


if __name__ == "__main__":
    run_test(check_promise)
