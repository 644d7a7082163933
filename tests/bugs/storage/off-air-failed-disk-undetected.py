#!/usr/bin/python3
"""A replica whose disk returns EIO must be replaced, also while its channel is off air.

Trigger: the disk fails after the broadcast. Control: it fails during the broadcast.
The 70 s timeout covers the scrubber's 30 s interval, and replica_timeout=5s.
"""

import time

from harness import Publisher, log_message, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(4, controller_options=["replica_timeout=5s"])
    for node_id in cluster.node_ids:
        cluster.create_ext4_disk(node_id, 500)
        require_condition(wait_until(lambda: cluster.is_ready(node_id), 30), f"{node_id} unready")
    publisher = Publisher(cluster, "final", cluster.create_channel("final", "--retention", "24h"))
    publisher.start()
    node_id = cluster.show_channel("final")["replicas"][0]
    path = cluster.get_data_directory(node_id) / "segments"
    require_condition(wait_until(path.exists, 30), f"path={path} does not exist")
    if not is_control:
        publisher.stop_publishing()
    time.sleep(8)
    cluster.fail_disk(node_id)

    def is_replica_replaced():
        return node_id not in cluster.show_channel("final").get("replicas", [node_id])

    is_replaced = bool(wait_until(is_replica_replaced, 70, 1))
    names = [event["event"] for event in cluster.read_events(node_id)]
    log_message(f"unreadable_event_count={names.count('segment_file_unreadable')}")
    got = f"is_replaced={is_replaced}, problems={cluster.show_channel('final').get('problems')}"
    return is_replaced, "a replacement within 70 s", got


if __name__ == "__main__":
    run_script(run_scenario)
