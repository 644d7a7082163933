#!/usr/bin/python3
"""A channel must resume with two intact disks, also if one of them was excluded by a merge.

Three cabinets lose power, and two return and merge. One of those fails, and the third returns with
its disk. In the control the third returns before that failure.
"""

import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, wait_until

# The promise is 120 s with merge_timeout=60s, which leaves 60 s after that timeout.
RESUME_TIMEOUT_S = 65


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=2s"]) as cluster:
        survivor, failing_survivor, excluded_node = cluster.nodes
        key = cluster.create_channel("match")
        publisher = Publisher("match", key, [survivor], 120)
        wait_until(lambda: publisher.is_ended, 20, "the first session")
        cluster.kill_processes(cluster.nodes)
        cluster.erase_evidence(cluster.nodes)
        cluster.start_processes([survivor, failing_survivor])
        publisher = Publisher("match", key, [survivor], 120)
        wait_until(lambda: publisher.is_ended, 60, "a session after the merge")
        if is_control:
            cluster.start_processes([excluded_node])
            time.sleep(8)
            cluster.wait_ready([excluded_node])
        cluster.kill_processes([failing_survivor])
        time.sleep(5)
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
