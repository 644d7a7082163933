#!/usr/bin/python3
"""After a clean full-stop upgrade from 0.2.0, two intact replicas must resume their channel.

Trigger: the third replica's node does not start. Control: every node starts.
Needs the build directory of 0.2.0 in VMESH_0_2_0_DIRECTORY.
"""

import os
import signal
from pathlib import Path

from harness import Publisher, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    new_binary = cluster.binary
    cluster.binary = Path(os.environ["VMESH_0_2_0_DIRECTORY"]).resolve() / "vmesh"
    cluster.start_cluster(4)
    stream_key = cluster.create_channel("final")
    publisher = Publisher(cluster, "final", stream_key)
    publisher.start()
    require_condition(wait_until(lambda: len(publisher.acknowledgement_times) > 70, 30), "no ACK")
    publisher.stop_publishing()
    stopped_id = None if is_control else cluster.show_channel("final")["replicas"][0]
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id, signal.SIGTERM)
    cluster.run_command("cluster", "down")

    cluster.binary = new_binary
    for process_id, process in cluster.processes.items():
        if process["role"] != "etcd":
            process["argv"][0] = str(new_binary)
        if process_id != stopped_id:
            cluster.start_process(process_id)
    publisher = Publisher(cluster, "final", stream_key)
    publisher.start()
    is_accepted = bool(wait_until(lambda: publisher.acknowledgement_times, 30))
    codes = [problem["code"] for problem in cluster.show_channel("final").get("problems", [])]
    return is_accepted, "an ACK within 30 s", f"is_accepted={is_accepted}, problems={codes}"


if __name__ == "__main__":
    run_script(run_scenario)
