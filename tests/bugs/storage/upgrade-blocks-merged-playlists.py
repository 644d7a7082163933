#!/usr/bin/python3
"""PLAY-10, REW-1: a playlist that a merge of 0.3.0 ended must still be served after the upgrade.

The third replica has returned before the upgrade. Trigger: the upgrade from 0.3.0. Control: the
merge also runs on the new release. Needs VMESH_0_3_0_DIRECTORY.
"""

import os
import time
from pathlib import Path

from harness import Publisher, list_segment_numbers, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    new_binary = cluster.binary
    if not is_control:
        cluster.binary = Path(os.environ["VMESH_0_3_0_DIRECTORY"]).resolve() / "vmesh"
    cluster.start_cluster(3)
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()

    def get_playlist():
        status, body = cluster.fetch_path("c2-n1", "final/source/playlist.m3u8?rewind=1")
        return status, list_segment_numbers(body), b"#EXT-X-ENDLIST" in body

    require_condition(wait_until(lambda: len(get_playlist()[1]) >= 3, 30), "no three segments")
    publisher.stop_publishing()
    time.sleep(3)
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
        cluster.erase_evidence(node_id)
    for node_id in cluster.node_ids[1:]:
        cluster.start_process(node_id)

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    time.sleep(6)
    require_condition(wait_until(recover_channel, 30, 1), "`channel recover` failed")
    cluster.start_process("c1-n1")

    def is_readmitted():
        return any(event["event"] == "replica_active" for event in list_events_since_exclusion())

    def list_events_since_exclusion():
        events = cluster.read_events("c1-n1")
        names = [event["event"] for event in events]
        return events[names.index("replica_excluded") :] if "replica_excluded" in names else []

    require_condition(wait_until(is_readmitted, 40), "c1-n1 has not rejoined")
    require_condition(wait_until(lambda: get_playlist()[2], 30), "the playlist has not ended")
    time.sleep(3)
    expected = get_playlist()

    cluster.run_command("cluster", "down")
    cluster.binary = new_binary
    cluster.run_command("cluster", "up")
    is_served = wait_until(lambda: get_playlist() == expected, 30, 1)
    return is_served, f"(status, segments, is_ended)={expected}", get_playlist()


run_script(run_scenario)
