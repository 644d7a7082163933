#!/usr/bin/python3
"""A live replica that cannot write segment files must be reported or replaced.

Trigger: `segments/` becomes read-only, while `wal/` stays writable.
Control: the whole disk fails with EIO.
"""

import re
import subprocess
from pathlib import Path

from harness import Publisher, log_message, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(4)
    for node_id in cluster.node_ids:
        cluster.create_ext4_disk(node_id, 1500)
        require_condition(wait_until(lambda: cluster.is_ready(node_id), 30), f"{node_id} unready")
    publisher = Publisher(cluster, "final", cluster.create_channel("final"), frame_size=25000)
    publisher.start()
    node_id = cluster.show_channel("final")["replicas"][0]
    path = cluster.get_data_directory(node_id) / "segments"
    require_condition(wait_until(path.exists, 30), f"path={path} does not exist")
    if is_control:
        cluster.fail_disk(node_id)
    else:
        subprocess.check_call(["mount", "--bind", "-o", "ro", path, path])

    def is_failure_detected():
        channel = cluster.show_channel("final")
        codes = [problem["code"] for problem in channel.get("problems", [])]
        return "replica_disk" in codes or node_id not in channel.get("replicas", [node_id])

    is_detected = bool(wait_until(is_failure_detected, 60, 1))
    status = Path(f"/proc/{cluster.processes[node_id]['pid']}/status").read_text()
    log_message(re.search("VmRSS.*", status)[0])
    names = [event["event"] for event in cluster.read_events(node_id)]
    got = f"is_detected={is_detected}, failed_write_count={names.count('segment_write_failed')}"
    return is_detected, "replica_disk or a replacement within 60 s", got


if __name__ == "__main__":
    run_script(run_scenario)
