#!/usr/bin/python3
"""After a broadcast ends, a replica with a full disk acquires the frame log again without end.

The control run leaves the disk empty.
"""

import time

from harness import Publisher, log_message, require_condition, run_script, wait_until

OBSERVATION_S = 30


def count_acquisitions(cluster):
    return sum(
        event["event"] == "lease_acquired"
        for node_id in cluster.node_ids
        for event in cluster.read_events(node_id)
    )


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    cluster.create_ext4_disk("c1-n1", 256)
    require_condition(wait_until(lambda: cluster.is_ready("c1-n1"), 20), "c1-n1 is not ready")
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()
    time.sleep(4)
    if not is_control:
        cluster.fill_disk("c1-n1")
    time.sleep(3)
    publisher.stop_publishing()
    time.sleep(3)
    count_before = count_acquisitions(cluster)
    time.sleep(OBSERVATION_S)
    acquisition_count = count_acquisitions(cluster) - count_before
    status = cluster.show_channel("final")
    log_message(f"state={status['state']} epoch_changes={status['epoch_changes'][-3:]}")
    return (
        acquisition_count <= 4,
        f"an off-air channel acquires no leases in {OBSERVATION_S} s",
        f"{acquisition_count} lease_acquired events, source "
        f"epoch={status['renditions']['source']['epoch']}",
    )


run_script(run_scenario)
