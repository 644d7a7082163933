#!/usr/bin/python3
"""P19, P23a: after a power loss from which one cabinet does not return, a channel must resume.

The lost cabinet has four of seven nodes. Trigger: etcd was rebuilt at some earlier time, and every
node has uploaded its records since. Control: etcd was never rebuilt.
"""

import shutil
import time

from harness import Cluster, kill_processes, poll_until, print_step, publish_frames, run_test
from harness import remove_evidence_files, wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("1,1,1,4", "--controller-option", "merge_timeout=10s")
    stream_keys = {name: cluster.create_channel(name) for name in ("one", "two", "three", "four")}
    channels = cluster.list_channels()
    name = next(name for name in channels if "c4-" in "".join(channels[name]["replicas"]))
    node = cluster.get_process("c1-n1")
    if not is_control:
        backup_path = root_directory / "backup.json"
        cluster.run_command("cluster", "backup", "--out", backup_path)
        for member in cluster.list_processes("etcd"):
            cluster.kill_process(member["id"])
            shutil.rmtree(member["data_directory"])
        cluster.run_command("cluster", "restore", "--from", backup_path)

    def is_frame_accepted():
        return publish_frames(node, name, stream_keys[name], 60, timeout_s=5) == "accepted"

    wait_until(is_frame_accepted, "a broadcast")
    print_step(f"replicas={cluster.list_channels()[name]['replicas']}")
    time.sleep(3)
    kill_processes(root_directory)
    time.sleep(1)
    remove_evidence_files(root_directory)
    for process in cluster.list_processes():
        if process["cabinet"] != "c4":
            cluster.start_process(process)
    has_resumed = poll_until(is_frame_accepted, 60)
    error = cluster.run_command("channel", "list", check=False).stderr
    expected = {"has_resumed": True, "list_error": ""}
    return expected, {"has_resumed": has_resumed, "list_error": error}


if __name__ == "__main__":
    run_test(check_promise)
