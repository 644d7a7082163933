#!/usr/bin/python3
"""OPS-15, OPS-19: `node remove` of a recovery's survivor loses none of its retained segments.

The survivor's uplink fails for 12 s while the command waits. --control leaves that outage out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import log, publish_session, require_value, run_test, wait_until

SEGMENT_COUNT = 4


def check_segments(cluster, is_control):
    cluster.start_processes("--cabinets", "6", "--nodes-per-cabinet", "1")
    publish_session(cluster, "final", cluster.create_channel("final"), 2 * SEGMENT_COUNT)
    survivor_id, *lost_ids = replica_ids = cluster.get_channels()["final"]["replicas"]
    viewer_ids = [
        node["id"] for node in cluster.list_processes("node") if node["id"] not in replica_ids
    ]

    def fetch_statuses():
        return [
            cluster.fetch_path(node_id, f"/live/final/source/{sequence}.seg", 8)[0]
            for node_id in viewer_ids
            for sequence in range(SEGMENT_COUNT)
        ]

    require_value(wait_until(lambda: set(fetch_statuses()) == {200}, 10), "segments are not served")
    for node_id in lost_ids:
        cluster.inject_fault("kill", "--node", node_id)
    require_value(
        wait_until(lambda: cluster.run_command("channel", "recover", "final").returncode == 0, 30),
        "channel recover failed",
    )
    time.sleep(2)
    require_value(set(fetch_statuses()) == {200}, "the survivor's segments are not served")

    with ThreadPoolExecutor() as executor:
        removal = executor.submit(
            cluster.run_command, "node", "remove", survivor_id, "--timeout", "30s"
        )
        time.sleep(12)
        if not is_control and not removal.done():
            cluster.run_command("fault", "partition", "--node", survivor_id, "--for", "12s")
        result = removal.result()
    log(f"node remove: exit {result.returncode}: {(result.stdout + result.stderr).strip()}")
    time.sleep(10)
    statuses = fetch_statuses()
    return (
        set(statuses) == {200},
        "200 for every retained segment, whether or not node remove has returned",
        f"node remove exits {result.returncode}, statuses={statuses}",
    )


run_test(check_segments)
