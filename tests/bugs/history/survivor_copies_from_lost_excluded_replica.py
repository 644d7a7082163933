#!/usr/bin/python3
"""P23a: a channel must resume while both survivors of a merge run with intact disks.

One replica loses power, and the other two acknowledge 90 further frames before they do too. The
first merges with one of them, which fails before the first has copied its records. The excluded
replica returns and fails again, and the survivor returns. A cut between the survivors only widens
the interval before the copy. In the control the excluded replica does not return.
"""

import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, wait_until

# The promise is 120 s with merge_timeout=60s, which leaves 60 s after that timeout.
RESUME_TIMEOUT_S = 65


def has_event(cluster, event):
    paths = cluster.directory.glob("*-controller/log.jsonl")
    return any(f'"{event}"' in path.read_text() for path in paths)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=10s"]) as cluster:
        # Of two sources with equal tails, the reconciler chooses the lower node id.
        lagging_node, excluded_node, survivor = cluster.nodes
        key = cluster.create_channel("match")
        time.sleep(2)
        cluster.kill_processes([lagging_node])
        publisher = Publisher("match", key, [survivor], 90, send_end=False)
        wait_until(lambda: publisher.acknowledged_count == 90, 30, "90 acknowledged frames")
        cluster.kill_processes(cluster.nodes)
        cluster.erase_evidence(cluster.nodes)
        cluster.add_partition("fault", [lagging_node], "both", [survivor])
        cluster.start_processes([lagging_node, survivor])
        wait_until(lambda: has_event(cluster, "tails_merged"), 60, "tails_merged")
        cluster.kill_processes([survivor])
        cluster.delete_rules("fault")
        if not is_control:
            cluster.start_processes([excluded_node])
            wait_until(lambda: has_event(cluster, "excluded_replica_returned"), 30, "its return")
            time.sleep(3)
            cluster.kill_processes([excluded_node])
        cluster.start_processes([survivor])
        publisher = Publisher("match", key, [lagging_node, survivor], 60)
        publisher.join(RESUME_TIMEOUT_S)
        problems = (cluster.get_channel("match") or {}).get("problems") or []
        join_response = describe_response(*fetch(survivor, "match/index.m3u8"))
        return (
            publisher.is_ended,
            f"60 acknowledged frames within {RESUME_TIMEOUT_S} s, with both survivors up",
            f"{publisher.acknowledged_count} frames, join {join_response}, "
            f"problems {[problem['code'] for problem in problems]}",
        )


harness.run_script(check_promise)
