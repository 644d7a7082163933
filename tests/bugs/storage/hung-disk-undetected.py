#!/usr/bin/python3
"""A replica whose disk blocks all writes is never reported or replaced.

After 125 s, one other replica is killed, and the channel stalls. In the control run, the same disk
fails with EIO instead of blocking.
"""

import time

from harness import Publisher, get_time, log_message, require_condition, run_script, wait_until

REPAIR_TIMEOUT_S = 125
OBSERVATION_S = 35


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)
    for node_id in cluster.node_ids:
        cluster.create_ext4_disk(node_id, 1024)
    require_condition(
        wait_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 20), "not ready"
    )
    publisher = Publisher(cluster, "final", cluster.create_channel("final"), frame_size=25000)
    publisher.start()
    time.sleep(6)
    faulty_node, second_node, _ = cluster.show_channel("final")["replicas"]
    cluster.fail_disk(faulty_node) if is_control else cluster.freeze_disk(faulty_node)
    fault_time = get_time()
    is_replaced = wait_until(
        lambda: faulty_node not in cluster.show_channel("final").get("replicas", [faulty_node]),
        REPAIR_TIMEOUT_S,
        2,
    )
    repair = (
        f"{'replaced' if is_replaced else 'not replaced'} after {get_time() - fault_time:.0f} s"
    )
    time.sleep(3)
    status = cluster.show_channel("final")
    metrics = cluster.fetch_admin_path(faulty_node, "/metrics")[1].decode().splitlines()
    log_message(
        f"faulty_node={faulty_node} is_ready={cluster.is_ready(faulty_node)} "
        f"{[line for line in metrics if line.startswith(('vmesh_disk_unav', 'vmesh_stalled'))]} "
        f"replica_states={status['replica_states']}"
    )
    cluster.stop_process(second_node)
    kill_time = get_time()
    time.sleep(OBSERVATION_S)
    log_message(f"problems={cluster.show_channel('final').get('problems')}")
    times = [kill_time, *(t for t in publisher.acknowledgement_times if t > kill_time), get_time()]
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    return (
        bool(is_replaced) and gap_s <= 4,
        "the replica is replaced within 120 s, and a later node failure stalls for at most 4 s",
        f"{repair} (state={status['state']}, problems={status['problems']}), then no "
        f"acknowledgement for {gap_s:.1f} of {OBSERVATION_S} s",
    )


run_script(run_scenario)
