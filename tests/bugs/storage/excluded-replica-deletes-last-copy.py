#!/usr/bin/python3
"""A replica that a merge has excluded deletes the last copy of listed segments when it returns.

Only one disk is ever lost. In the control run the same replica is absent equally long, but the
other two keep their evidence, so no merge excludes it.
"""

import time

from harness import (
    Publisher,
    list_segment_numbers,
    log_message,
    require_condition,
    run_script,
    wait_until,
)


def count_source_segments(cluster, node_id):
    return len(list((cluster.get_data_directory(node_id) / "segments").glob("*-1-*")))


def list_active_replicas(cluster):
    states = cluster.show_channel("final").get("replica_states", {})
    return sorted(node_id for node_id, state in states.items() if state["state"] == "active")


def run_scenario(cluster, is_control):
    # The low repair rate stands for a node with many channels or a long retention.
    cluster.start_cluster(3, node_options=["repair_mib_per_second=1"])
    lagging_node, replaced_node, late_node = cluster.node_ids
    publisher = Publisher(cluster, "final", cluster.create_channel("final"), frame_size=25000)
    cluster.stop_process(lagging_node)
    publisher.start()
    time.sleep(30)
    publisher.stop_publishing()
    time.sleep(2)
    last_number = list_segment_numbers(
        cluster.fetch_path(late_node, "final/source/playlist.m3u8")[1]
    )[-1]
    paths = [f"final/source/{number}.seg" for number in range(last_number + 1)]
    responses = {path: cluster.fetch_path(late_node, path) for path in paths}
    require_condition(
        all(status == 200 for status, _ in responses.values()), "a segment is missing"
    )

    log_message(f"{replaced_node} gets an empty disk, and {lagging_node} returns")
    cluster.stop_process(replaced_node)
    cluster.erase_data(replaced_node)
    cluster.start_process(replaced_node)
    cluster.start_process(lagging_node)
    require_condition(
        wait_until(lambda: len(list_active_replicas(cluster)) == 3, 20), "not reconciled"
    )
    log_message(f"is_ready={[cluster.is_ready(node_id) for node_id in cluster.node_ids]}")

    log_message(f"all nodes lose power, and {late_node} returns 75 s late")
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
        if node_id == late_node or not is_control:
            cluster.erase_evidence(node_id)
    cluster.start_process(replaced_node)
    cluster.start_process(lagging_node)
    time.sleep(75)
    require_condition(wait_until(lambda: len(list_active_replicas(cluster)) == 2, 30), "no quorum")
    count_before = count_source_segments(cluster, late_node)
    cluster.start_process(late_node)

    def list_failures():
        results = {path: cluster.fetch_path(lagging_node, path, 6) for path in paths}
        return [(path, result) for path, result in results.items() if result != responses[path]]

    wait_until(lambda: not list_failures(), 20, 2)
    failures = list_failures()
    status = cluster.show_channel("final")
    log_message(
        f"problems={status['problems']} replica_states={status['replica_states']} {failures[:1]}"
    )
    return (
        not failures,
        f"all {len(paths)} listed source segments are served",
        f"{len(failures)} fail; {late_node} had {count_before} source segment files before its "
        f"start, and has {count_source_segments(cluster, late_node)}",
    )


run_script(run_scenario)
