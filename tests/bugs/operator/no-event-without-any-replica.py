#!/usr/bin/python3
"""P32: a session that stalls must cause `channel.degraded`.

Trigger: all three replicas are paused. Control: one of them keeps running.
"""

from harness import Cluster, poll_until, run_test, wait_until

EVENT_TIMEOUT_S = 9  # Below the session's timeout.


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    stream_key = cluster.create_channel("final")
    replica_ids = cluster.run_json_command("channel", "show", "final")["replicas"]

    def has_event(event_type):
        events = cluster.run_json_command("events")["events"]
        return any(event["type"] == event_type for event in events)

    cluster.start_command("publish", "final", "--key", stream_key)
    wait_until(lambda: has_event("session.started"), "the session's start")
    for node_id in replica_ids[1:] if is_control else replica_ids:
        cluster.run_command("fault", "pause", "--node", node_id)
    poll_until(lambda: has_event("channel.degraded"), EVENT_TIMEOUT_S)
    return {"is_degraded": True}, {"is_degraded": has_event("channel.degraded")}


if __name__ == "__main__":
    run_test(check_promise)
