#!/usr/bin/python3
"""A channel must survive the loss of one node after its excluded replica has returned.

Three replicas lose power, and two return and merge. A controller starts to replace the third with a
spare node that cannot reach the survivors. The third replica returns with its disk. 10 s later, one
survivor is killed. In the control the spare node is removed, so that no replacement starts.
"""

import time

import harness
from harness import Cluster, Publisher, wait_until

# Exceeds node_timeout, after which the joint phase is aborted, and is below merge_timeout.
RESUME_TIMEOUT_S = 15
CONTROLLER_OPTIONS = ["merge_timeout=20s", "replica_timeout=2s"]


def has_event(cluster, event):
    paths = cluster.directory.glob("*-controller/log.jsonl")
    return any(f'"{event}"' in path.read_text() for path in paths)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1, controller_options=CONTROLLER_OPTIONS) as cluster:
        key = cluster.create_channel("match")
        replicas = list(map(cluster.get_process, cluster.get_channel("match")["replicas"]))
        survivor, failing_survivor, excluded_node = replicas
        spare_node = next(node for node in cluster.nodes if node not in replicas)
        publisher = Publisher("match", key, [survivor], 60)
        wait_until(lambda: publisher.is_ended, 20, "the first session")
        cluster.add_partition("fault", [spare_node], "both", [survivor, failing_survivor])
        if is_control:
            cluster.run_command("node", "remove", spare_node["id"], is_remote=True)
        cluster.kill_processes(replicas)
        cluster.erase_evidence(replicas)
        cluster.start_processes([survivor, failing_survivor])
        event = "tails_merged" if is_control else "replica_replacement_started"
        wait_until(lambda: has_event(cluster, event), 90, event)
        cluster.start_processes([excluded_node])
        time.sleep(10)
        publisher = Publisher("match", key, [survivor, excluded_node], 3000)
        wait_until(lambda: publisher.acknowledged_count > 30, 20, "the second session")
        cluster.kill_processes([failing_survivor])
        kill_time = time.monotonic()
        time.sleep(1)
        acknowledged_count = publisher.acknowledged_count
        wait_until(
            lambda: publisher.acknowledged_count > acknowledged_count or publisher.is_stopped,
            70,
            "an acknowledgement or the end of the session",
        )
        duration_s = time.monotonic() - kill_time
        outcome = publisher.errors[-1]["code"] if publisher.is_stopped else "an acknowledgement"
        return (
            duration_s < RESUME_TIMEOUT_S and not publisher.is_stopped,
            f"an acknowledgement within {RESUME_TIMEOUT_S} s of the loss of one replica",
            f"{outcome} after {duration_s:.1f} s",
        )


harness.run_script(check_promise)
