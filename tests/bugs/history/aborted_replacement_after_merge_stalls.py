#!/usr/bin/python3
"""P23a: a channel must resume with two intact disks, also after an aborted replacement.

Three replicas lose power, and two return and merge. A controller starts to replace the third. One
survivor is lost in that joint phase, and the third replica returns with its disk. A cut between the
spare node and the survivors only widens the joint phase. In the control the spare node is
removed, so that no replacement starts.
"""

import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, wait_until

# The promise is 120 s with merge_timeout=60s, which leaves 60 s after that timeout.
RESUME_TIMEOUT_S = 65
CONTROLLER_OPTIONS = ["merge_timeout=4s", "replica_timeout=2s"]


def has_event(cluster, event):
    paths = cluster.directory.glob("*-controller/log.jsonl")
    return any(f'"{event}"' in path.read_text() for path in paths)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1, controller_options=CONTROLLER_OPTIONS) as cluster:
        key = cluster.create_channel("match")
        replicas = list(map(cluster.get_process, cluster.get_channel("match")["replicas"]))
        survivor, failing_survivor, excluded_node = replicas
        spare_node = next(node for node in cluster.nodes if node not in replicas)
        publisher = Publisher("match", key, [survivor], 120)
        wait_until(lambda: publisher.is_ended, 20, "the first session")
        cluster.add_partition("fault", [spare_node], "both", [survivor, failing_survivor])
        if is_control:
            cluster.run_command("node", "remove", spare_node["id"], is_remote=True)
        cluster.kill_processes(replicas)
        cluster.erase_evidence(replicas)
        cluster.start_processes([survivor, failing_survivor])
        if is_control:
            publisher = Publisher("match", key, [survivor], 60)
            wait_until(lambda: publisher.is_ended, 60, "a session after the merge")
        else:
            wait_until(lambda: has_event(cluster, "replica_replacement_started"), 60, "a repair")
        cluster.kill_processes([failing_survivor])
        cluster.delete_rules("fault")
        time.sleep(7)
        cluster.start_processes([excluded_node])
        publisher = Publisher("match", key, [survivor, excluded_node], 60)
        publisher.join(RESUME_TIMEOUT_S)
        join_response = describe_response(*fetch(survivor, "match/index.m3u8"))
        problems = (cluster.get_channel("match") or {}).get("problems")
        return (
            publisher.is_ended,
            f"60 acknowledged frames within {RESUME_TIMEOUT_S} s, with one node down",
            f"{publisher.acknowledged_count} frames, join {join_response}, problems {problems}",
        )


harness.run_script(check_promise)
