#!/usr/bin/python3
"""A backup that `cluster backup` has confirmed must survive a power loss of its disk.

Trigger: the disk drops unsynced writes when the command returns.
Control: the script first syncs the backup's directory.
"""

import json
import os

from harness import run_script


def run_scenario(cluster, is_control):
    cluster.start_cluster(4)
    # The loop device of a stopped node serves as the administrator's disk.
    cluster.create_ext4_disk("c4-n1", 200)
    cluster.stop_process("c4-n1")
    path = cluster.get_data_directory("c4-n1") / "backup.json"
    cluster.run_command("cluster", "backup", "--out", path)
    cluster.create_channel("final")
    cluster.remount_disk("c4-n1")
    cluster.run_command("cluster", "backup", "--out", path)
    if is_control:
        descriptor = os.open(path.parent, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    cluster.fail_disk("c4-n1")
    cluster.remount_disk("c4-n1")
    names = [entry["name"] for entry in json.loads(path.read_text())["state"].get("channels", [])]
    files = sorted(file.name for file in path.parent.glob("backup*"))
    return names == ["final"], "channels=['final']", f"channels={names}, files={files}"


if __name__ == "__main__":
    run_script(run_scenario)
