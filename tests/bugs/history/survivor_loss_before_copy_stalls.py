#!/usr/bin/python3
"""P23a: a channel must resume with two intact disks, also if a survivor fails during a merge.

One replica loses power, and the other two acknowledge 90 further frames before they do too. The
first and the second merge. The second is lost before the first has copied its records, and the
third returns with its disk, which has every frame. A cut between the two survivors only widens that
interval. In the control the second replica is lost after the copy.
"""

import time

import harness
import synthetic
from harness import Cluster, Publisher, describe_response, fetch, wait_until

# The promise is 120 s with merge_timeout=60s, which leaves 60 s after that timeout.
RESUME_TIMEOUT_S = 65


def has_event(cluster, event):
    paths = cluster.directory.glob("*-controller/log.jsonl")
    return any(f'"{event}"' in path.read_text() for path in paths)


def count_saved_frames(node, session_id):
    indexes = set()
    for name in ("source", "source.2", "source.3"):
        for sequence in range(3):
            status, body = fetch(node, f"match/{name}/{sequence}.seg", 1)
            if status == 200 and (item := synthetic.parse_segment(body)).session_id == session_id:
                indexes.update(item.first_frame_index + i for i in range(len(item.salts)))
    return len(indexes)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=2s"]) as cluster:
        lagging, failing_survivor, excluded_node = cluster.nodes
        key = cluster.create_channel("match")
        time.sleep(2)
        cluster.kill_processes([lagging])
        first = Publisher("match", key, [excluded_node], 90, send_end=False)
        wait_until(lambda: first.acknowledged_count == 90, 30, "90 acknowledged frames")
        cluster.kill_processes(cluster.nodes)
        cluster.erase_evidence(cluster.nodes)
        cluster.add_partition("fault", [lagging], "both", [failing_survivor])
        cluster.start_processes([lagging, failing_survivor])
        wait_until(lambda: has_event(cluster, "tails_merged"), 60, "tails_merged")
        if is_control:
            cluster.delete_rules("fault")
            path = "match/source.2/playlist.m3u8"
            wait_until(lambda: fetch(lagging, path)[0] == 200, 30, path)
            cluster.wait_ready([lagging])
        cluster.kill_processes([failing_survivor])
        if not is_control:
            cluster.delete_rules("fault")
        cluster.start_processes([excluded_node])
        second = Publisher("match", key, [lagging, excluded_node], 60)
        second.join(RESUME_TIMEOUT_S)
        problems = (cluster.get_channel("match") or {}).get("problems")
        join_response = describe_response(*fetch(lagging, "match/index.m3u8"))
        acknowledged_count, second.is_stopped = second.acknowledged_count, True
        if not second.is_ended:
            cluster.run_command("channel", "recover", "match", check=False, timeout_s=30)
        time.sleep(3)
        saved_count = count_saved_frames(lagging, first.session_id)
        return (
            acknowledged_count == 60 and saved_count == 90,
            f"60 new frames acknowledged within {RESUME_TIMEOUT_S} s, and 90 earlier ones saved",
            f"{acknowledged_count} new frames, join {join_response}, problems {problems}, "
            f"{saved_count} earlier frames" + " after `channel recover`" * (not second.is_ended),
        )


harness.run_script(check_promise)
