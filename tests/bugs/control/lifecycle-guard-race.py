#!/usr/bin/python3
"""OPS-14, OPS-16: concurrent drain requests leave two active cabinets, and a refused one
changes nothing.

--control sends the same requests one after another. --remove requests removals, which must leave
three active cabinets. --cli runs `vmesh node` commands, whose requests overlap less often.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Publisher, log, require_value, run_test, wait_until

ROUND_COUNT = 15
NODE_IDS = ["c1-n1", "c2-n1", "c3-n1", "c4-n1"]


def get_lifecycles(cluster):
    status, body = cluster.send_request("c1-controller", "GET", "/v1/cluster")
    require_value(status == 200, f"GET /v1/cluster gave {status} {body}")
    lifecycles = {node["id"]: node["lifecycle"] for node in body["nodes"]}
    return {node_id: lifecycles.get(node_id, "removed") for node_id in NODE_IDS}


def check_guard(cluster, is_control):
    action, required_count = ("remove", 3) if "--remove" in sys.argv else ("drain", 2)
    cluster.start_processes("--cabinets", "4", "--nodes-per-cabinet", "1")
    stream_key = cluster.create_channel("final")
    addresses = cluster.list_controller_addresses()
    publisher = Publisher("final", stream_key, [cluster.get_host(id) for id in NODE_IDS], 170)
    publisher.start()
    require_value(
        wait_until(lambda: publisher.acknowledged_count > 30, 15), "no frame is acknowledged"
    )
    expected = f"at least {required_count} active cabinets, and each refused node still active"
    thread_count = 1 if is_control else len(NODE_IDS)
    barrier = threading.Barrier(thread_count, timeout=10)

    def change_lifecycle(node_id):
        """Return the text of the command's error, or of the response."""
        if "--cli" in sys.argv:
            return cluster.run_command(
                "node", action, node_id, "--timeout", "15s", addresses=addresses
            ).stderr
        connection = cluster.open_admin_connection("c1-controller")
        connection.connect()
        barrier.wait()
        body = {"nodes": [node_id], "lifecycle": "drained" if action == "drain" else "removing"}
        return str(cluster.send_request(None, "POST", "/v1/lifecycle", body, connection=connection))

    for round_number in range(1, (5 if is_control else ROUND_COUNT) + 1):
        with ThreadPoolExecutor(thread_count) as executor:
            results = dict(zip(NODE_IDS, executor.map(change_lifecycle, NODE_IDS)))
        time.sleep(0.5)
        lifecycles = get_lifecycles(cluster)
        refused_ids = [id for id in NODE_IDS if "insufficient_cabinets" in results[id]]
        changed_ids = [id for id in refused_ids if lifecycles[id] != "active"]
        active_count = list(lifecycles.values()).count("active")
        log(f"round={round_number}, refused={refused_ids}, lifecycles={lifecycles}")
        if changed_ids or active_count < required_count:
            time.sleep(4)
            frame_count = publisher.acknowledged_count
            time.sleep(4)
            log(
                f"frames acknowledged in 4 s: {publisher.acknowledged_count - frame_count}, "
                f"last ingest error: {publisher.error or publisher.last_retryable_error}"
            )
            log(f"join: {cluster.fetch_path('c1-n1', '/live/final/index.m3u8')[0]}")
            return (
                False,
                expected,
                (
                    f"round {round_number}: {active_count} active cabinets; refused "
                    f"with insufficient_cabinets but changed: {changed_ids}"
                ),
            )
        result = cluster.run_command("node", "undrain", *NODE_IDS, addresses=addresses)
        require_value(result.returncode == 0, f"node undrain failed: {result.stderr}")
        time.sleep(1.5)
    return True, expected, f"the same in {round_number} rounds"


run_test(check_guard)
