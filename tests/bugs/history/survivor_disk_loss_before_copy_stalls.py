#!/usr/bin/python3
"""P23a: a channel must resume with two intact disks, also if a survivor loses its disk in a merge.

One survivor holds unacknowledged frames that both other replicas lack. It fails before the other
survivor has copied them, and returns with a new disk, together with the excluded replica. A cut
between the survivors only widens that interval. In the control the survivor stays down.
"""

import shutil
import time

import harness
from harness import Cluster, Publisher, wait_until

# The promise is 120 s with merge_timeout=60s, which leaves 60 s after that timeout.
RESUME_TIMEOUT_S = 65


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=2s"]) as cluster:
        lagging_node, failing_survivor, excluded_node = cluster.nodes
        key = cluster.create_channel("match")
        time.sleep(2)
        cluster.kill_processes([lagging_node])
        publisher = Publisher("match", key, [failing_survivor], 3000)
        wait_until(lambda: publisher.acknowledged_count >= 70, 30, "70 acknowledged frames")
        cluster.kill_processes([excluded_node])
        time.sleep(0.5)
        cluster.kill_processes(cluster.nodes)
        publisher.is_stopped = True
        cluster.erase_evidence(cluster.nodes)
        cluster.add_partition("fault", [lagging_node], "both", [failing_survivor])
        cluster.start_processes([lagging_node, failing_survivor])
        paths = list(cluster.directory.glob("*-controller/log.jsonl"))
        wait_until(lambda: any('"tails_merged"' in p.read_text() for p in paths), 60, "a merge")
        cluster.kill_processes([failing_survivor])
        shutil.rmtree(failing_survivor["data_directory"])
        cluster.delete_rules("fault")
        cluster.start_processes([excluded_node] + ([] if is_control else [failing_survivor]))
        publisher = Publisher("match", key, [lagging_node, excluded_node], 60)
        publisher.join(RESUME_TIMEOUT_S)
        result = f"{publisher.acknowledged_count} frames"
        if not publisher.is_ended:
            reply = cluster.run_command("channel", "recover", "match", check=False, timeout_s=30)
            result += f"; `channel recover`: {reply or cluster.last_error}"
        return publisher.is_ended, f"60 acknowledged frames within {RESUME_TIMEOUT_S} s", result


harness.run_script(check_promise)
