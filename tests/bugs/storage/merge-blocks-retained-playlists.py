#!/usr/bin/python3
"""A merge of two intact disks must leave the retained segments of a finished session listed.

Off air, one replica is lost, and later returns with an empty disk.
Trigger: a second one loses power in between, which needs a merge. Control: it only restarts.
"""

import time

from harness import Publisher, list_segment_numbers, log_message, require_condition, run_script
from harness import wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3, controller_options=["merge_timeout=2s"])
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()

    def fetch_playlist():
        status, body = cluster.fetch_path("c3-n1", "final/source/playlist.m3u8")
        return status, list_segment_numbers(body)

    def has_controller_event(name):
        events = [cluster.read_events(f"c{number}-controller") for number in (1, 2, 3)]
        return any(event["event"] == name for event in sum(events, []))

    require_condition(wait_until(lambda: len(fetch_playlist()[1]) >= 2, 30), "no segments")
    publisher.stop_publishing()
    time.sleep(4)
    expected = fetch_playlist()
    cluster.stop_process("c1-n1")
    cluster.stop_process("c2-n1")
    if not is_control:
        cluster.erase_evidence("c2-n1")
    cluster.start_process("c2-n1")
    event_name = "node_down" if is_control else "tails_merged"
    require_condition(wait_until(lambda: has_controller_event(event_name), 60), f"no {event_name}")
    time.sleep(3)
    cluster.erase_data("c1-n1")
    cluster.start_process("c1-n1")
    require_condition(wait_until(lambda: cluster.is_ready("c1-n1"), 30), "c1-n1 is not ready")
    is_listed = wait_until(lambda: fetch_playlist() == expected, 15)
    for path in ("index.m3u8", "index.m3u8?rewind=1", "source/playlist.m3u8", "source/0.seg"):
        log_message(f"{path}: {cluster.fetch_path('c3-n1', 'final/' + path)}"[:260])
    log_message(f"problems={cluster.show_channel('final').get('problems')}")
    return bool(is_listed), expected, fetch_playlist()


if __name__ == "__main__":
    run_script(run_scenario)
