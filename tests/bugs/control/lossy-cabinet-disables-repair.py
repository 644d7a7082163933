#!/usr/bin/python3
"""P19: after the failure of one cabinet, its replicas and its etcd member are replaced in 120 s.

Cabinet c3's node and etcd member are killed, and its uplink loses 90% of the packets, so that its
controller is still heard at times. --control drops 100% instead.
"""

import time

from harness import log, require_value, run_test, set_dropped_links, wait_until

CABINET_COUNT = 32
CHANNEL_COUNT = 43
OBSERVATION_S = 150
HEALTHY_IDS = [f"c{number}-controller" for number in range(1, CABINET_COUNT + 1) if number != 3]


def check_repair(cluster, is_control):
    cluster.start_processes("--cabinets", str(CABINET_COUNT), "--nodes-per-cabinet", "1")
    for index in range(CHANNEL_COUNT):
        cluster.create_channel(f"channel{index}")
    connections = [cluster.open_admin_connection(controller_id) for controller_id in HEALTHY_IDS]

    def list_repair_flags():
        return [
            "\nvmesh_controller_repair_enabled 1"
            in cluster.send_request(None, "GET", "/metrics", connection=connection)[1]
            for connection in connections
        ]

    def count_lost_replicas():
        return sum("c3-n1" in channel["replicas"] for channel in cluster.get_channels().values())

    def count_etcd_voters():
        members = cluster.send_request("c1-controller", "GET", "/v1/cluster")[1]["etcd"]
        return sum(member["up"] and not member["learner"] for member in members)

    require_value(wait_until(lambda: all(list_repair_flags()), 30), "repair is not enabled")
    replica_count = require_value(count_lost_replicas(), "node=c3-n1 has no replica")
    set_dropped_links([("127.77.3.0/24", "!= 127.77.3.0/24")], 100 if is_control else 90)
    for process_id in ("c3-n1", "c3-etcd"):
        cluster.inject_fault("kill", "--node", process_id)
    start_time, flags = time.monotonic(), []
    while True:
        time.sleep(2)
        flags += list_repair_flags()
        lost_count, voter_count = count_lost_replicas(), count_etcd_voters()
        elapsed_s = time.monotonic() - start_time
        is_repaired = lost_count == 0 and voter_count == 3
        if is_repaired or elapsed_s >= OBSERVATION_S:
            break
    for event in cluster.read_events():
        if event["event"] in (
            "node_down",
            "replica_replaced",
            "etcd_member_removed",
            "etcd_member_promoted",
        ):
            log(f"{event['time']} {event['event']} {event['detail']}")
    return (
        is_repaired and elapsed_s <= 125,
        "0 replicas on c3-n1 and 3 etcd voters within 120 s",
        f"{lost_count} of {replica_count} replicas on c3-n1 and {voter_count} etcd voters after "
        f"{elapsed_s:.0f} s; repair was enabled in {100 * sum(flags) / len(flags):.1f}% of the "
        "samples",
    )


run_test(check_repair)
