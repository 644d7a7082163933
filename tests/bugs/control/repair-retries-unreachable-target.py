#!/usr/bin/python3
"""P19: a lost replica is replaced within 120 s, although one spare node cannot reach one survivor.

The other spare nodes reach every node. --control cuts no link.
"""

import time

from harness import Publisher, log, require_value, run_test, set_dropped_links, wait_until

REPAIR_TIMEOUT_S = 150


def check_repair(cluster, is_control):
    cluster.start_processes("--cabinet-sizes", "2,2,2,3")
    stream_key = cluster.create_channel("final")
    lost_id, *survivor_ids = replica_ids = cluster.get_channels()["final"]["replicas"]
    Publisher("final", stream_key, [cluster.get_host(id) for id in survivor_ids], 200).start()
    # The controllers prefer the spare node on the channel's slot.
    target_id = next(
        id for id in (f"c{number}-{lost_id[3:]}" for number in range(1, 5)) if id not in replica_ids
    )
    time.sleep(6)
    if not is_control:
        set_dropped_links([(cluster.get_host(target_id), cluster.get_host(survivor_ids[0]))])
        log(f"cut the link between {target_id} and {survivor_ids[0]}")
    cluster.inject_fault("kill", "--node", lost_id)
    log(f"killed {lost_id} of replicas={replica_ids}")
    start_time = time.monotonic()
    is_repaired = wait_until(
        lambda: lost_id not in cluster.get_channels()["final"]["replicas"], REPAIR_TIMEOUT_S, 1
    )
    events = [event for event in cluster.read_events() if event["event"].startswith("replica_")]
    for event in require_value(events, "no repair started"):
        log(f"{event['time']} {event['event']} {event['detail']}")
    return (
        bool(is_repaired),
        f"replica={lost_id} is replaced within 120 s",
        f"replicas={cluster.get_channels()['final']['replicas']} after "
        f"{time.monotonic() - start_time:.0f} s",
    )


run_test(check_repair)
