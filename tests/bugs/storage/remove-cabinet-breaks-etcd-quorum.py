#!/usr/bin/python3
"""`node remove --cabinet` must leave etcd's quorum.

Trigger: another cabinet's etcd member dies while the command waits.
Control: it dies before the command, which then refuses.
"""

import json
import subprocess
import time

from harness import require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)
    cluster.create_channel("final")
    if is_control:
        cluster.stop_process("c2-etcd")
    time.sleep(6)  # Controllers poll etcd's members.
    command = [cluster.binary, "node", "remove", "--cabinet", "c1", "--dir", cluster.directory]
    removal = subprocess.Popen(command)
    if not is_control:
        require_condition(
            wait_until(lambda: "drain_started" in json.dumps(cluster.read_events("c1-n1")), 20),
            "c1-n1 logged no drain_started",
        )
        cluster.stop_process("c2-etcd")
        require_condition(removal.poll() is None, "the removal ended before the fault")
    exit_status = removal.wait(120)

    def can_list_channels():
        return cluster.run_command("channel", "list", check=False).returncode == 0

    has_quorum = bool(wait_until(can_list_channels, 25))
    return has_quorum, "has_quorum=True", f"has_quorum={has_quorum}, exit_status={exit_status}"


if __name__ == "__main__":
    run_script(run_scenario)
