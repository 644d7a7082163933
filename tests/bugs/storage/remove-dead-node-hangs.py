#!/usr/bin/python3
"""`node remove` of a dead node does not finish while a rendition has skipped segment numbers.

A CPU overload pauses 720p, which returns as 720p.2. The control run has no overload.
"""

import re
import time

import harness
from harness import Publisher, get_time, log_message, require_condition, run_script, wait_until

REMOVAL_TIMEOUT_S = 125


def count_under_replicated_channels(cluster):
    bodies = [
        cluster.fetch_admin_path(process_id, "/metrics")[1]
        for process_id, process in cluster.processes.items()
        if process["role"] == "controller"
    ]
    values = re.findall(
        rb"^vmesh_under_replicated_channels\S* (\S+)", b"".join(bodies), re.MULTILINE
    )
    return sum(float(value) for value in values)


def run_scenario(cluster, is_control):
    cluster.start_cluster(5, node_options=["cores=1"])
    stream_key = cluster.create_channel("final", ladder="720p:300000:20000,360p:100000:200")
    harness.FPS = 30 if is_control else 60  # 720p then needs 0.6 or 1.2 cores.
    publisher = Publisher(cluster, "final", stream_key)
    publisher.start()
    time.sleep(16)
    publisher.stop_publishing()
    time.sleep(4)
    harness.FPS = 30
    Publisher(cluster, "final", stream_key).start()
    expected_name = "720p" if is_control else "720p.2"
    require_condition(
        wait_until(
            lambda: cluster.show_channel("final")["renditions"]["720p"]["name"] == expected_name, 30
        ),
        f"the rendition is not named {expected_name}",
    )
    time.sleep(4)
    dead_node = cluster.show_channel("final")["replicas"][0]
    cluster.stop_process(dead_node)
    start_time = get_time()
    result = cluster.run_command(
        "node",
        "remove",
        dead_node,
        "--timeout",
        f"{REMOVAL_TIMEOUT_S}s",
        timeout_s=REMOVAL_TIMEOUT_S + 20,
        check=False,
    )
    duration_s = get_time() - start_time
    status = cluster.show_channel("final")
    log_message(f"problems={status['problems']} replica_states={status['replica_states']}")
    return (
        result.returncode == 0,
        "`node remove` returns once three replicas hold every retained segment",
        f"exit status {result.returncode} after {duration_s:.0f} s {result.stderr.strip()!r}, "
        f"vmesh_under_replicated_channels={count_under_replicated_channels(cluster):.0f}",
    )


run_script(run_scenario)
