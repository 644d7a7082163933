#!/usr/bin/python3
"""OPS-21, P19: a lost etcd member is replaced in 120 s, although one of two hosts cannot run it.

The etcd peer port stays occupied at the controller that acts first, and is freed at the other.
--control frees it at both. The result depends on the controllers' random jitter.
"""

import socket
import time

from harness import log, require_value, run_test, wait_until

OBSERVATION_S = 165


def check_replacement(cluster, is_control):
    cluster.start_processes("--cabinets", "5", "--nodes-per-cabinet", "1")
    listeners = {
        controller_id: socket.create_server((cluster.get_host(controller_id), 2380))
        for controller_id in ("c4-controller", "c5-controller")
    }

    def list_events(*names):
        return [event for event in cluster.read_events() if event["event"] in names]

    def count_voters():
        members = cluster.send_request("c2-controller", "GET", "/v1/cluster")[1]["etcd"]
        return sum(member["up"] and not member["learner"] for member in members)

    time.sleep(7)
    cluster.inject_fault("kill", "--cabinet", "c1")
    start_time = time.monotonic()
    events = require_value(
        wait_until(lambda: list_events("etcd_member_removed", "etcd_member_added"), 80),
        "no controller changed etcd's members",
    )
    for controller_id, listener in listeners.items():
        if is_control or controller_id != events[0]["node"]:
            listener.close()
    wait_until(lambda: count_voters() == 3, start_time + OBSERVATION_S - time.monotonic(), 1)
    elapsed_s, voter_count = time.monotonic() - start_time, count_voters()
    for event in list_events(
        "etcd_member_added", "etcd_member_promoted", "etcd_reconfiguration_failed"
    ):
        log(f"{event['time']} {event['node']} {event['event']}")
    return (
        voter_count == 3 and elapsed_s <= 120,
        "3 etcd voters within 120 s",
        f"{voter_count} after {elapsed_s:.0f} s",
    )


run_test(check_replacement)
