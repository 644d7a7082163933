#!/usr/bin/python3
"""P23a: the time in which two replicas wait for the third must count while no controller runs.

Every controller stops after the third replica is marked down, and starts after merge_timeout.
In the control they keep running.
"""

import time

import harness
from harness import Cluster, Publisher, fetch, wait_until

MERGE_TIMEOUT_S = 24
RESUME_TIMEOUT_S = 14


def check_promise(build_directory, is_control):
    options = [f"merge_timeout={MERGE_TIMEOUT_S}s"]
    with Cluster(build_directory, 3, 1, controller_options=options) as cluster:
        survivor, restarted_node, lost_node = cluster.nodes
        controllers = [process for process in cluster.processes if process["role"] == "controller"]
        publisher = Publisher("match", cluster.create_channel("match"), [survivor], 30)
        wait_until(lambda: publisher.is_ended, 20, "the session")
        cluster.kill_processes([restarted_node, lost_node])
        cluster.erase_evidence([restarted_node])
        cluster.start_processes([restarted_node])
        time.sleep(8)
        cluster.kill_processes([] if is_control else controllers)
        time.sleep(MERGE_TIMEOUT_S)
        cluster.start_processes([] if is_control else controllers)
        start_time, status = time.monotonic(), None
        while status != 200 and time.monotonic() - start_time < RESUME_TIMEOUT_S:
            status = fetch(survivor, "match/source.2/playlist.m3u8")[0]
            time.sleep(0.2)
        return (
            status == 200,
            f"a merge within {RESUME_TIMEOUT_S} s of the controllers' start",
            f"status {status} after {time.monotonic() - start_time:.1f} s",
        )


harness.run_script(check_promise)
