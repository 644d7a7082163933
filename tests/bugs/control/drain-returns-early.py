#!/usr/bin/python3
"""OPS-14: `node drain` reports "drained" only once the node has no broadcaster and no primary.

The first controller's peer port is cut off, while it still reaches etcd. --control cuts nothing.
"""

import time

from harness import Publisher, log, require_value, run_test, set_dropped_links, wait_until

ROUND_COUNT = 3


def check_drain(cluster, is_control):
    cluster.start_processes("--cabinets", "4", "--nodes-per-cabinet", "1")
    hosts = [node["host"] for node in cluster.list_processes("node")]
    Publisher("final", cluster.create_channel("final"), hosts, 90).start()
    if not is_control:
        set_dropped_links([(cluster.get_host("c1-controller"), "127.77.0.0/16 ip protocol udp")])
    time.sleep(8)

    def get_status():
        return cluster.send_request("c2-n1", "GET", "/v1/channels/final")[1]

    early_count = 0
    for _ in range(ROUND_COUNT):
        node_id = require_value(
            wait_until(lambda: get_status()["ingest"], 10), "the channel is off air"
        )
        start_time = time.monotonic()
        result = cluster.run_command("node", "drain", node_id, "--timeout", "20s")
        elapsed_s, status = time.monotonic() - start_time, get_status()
        primary_ids = [rendition["primary"] for rendition in status["renditions"].values()]
        log(
            f"after {elapsed_s:.2f} s: {(result.stdout + result.stderr).strip()} "
            f"ingest={status['ingest']}, primaries={primary_ids}"
        )
        early_count += result.returncode == 0 and node_id in (status["ingest"], *primary_ids)
        cluster.run_command("node", "undrain", node_id)
        time.sleep(5)
    log("cluster status:\n" + cluster.run_command("cluster", "status").stdout)
    return (
        early_count == 0,
        "the node has no broadcaster and no primary when node drain exits 0",
        f"it still had one in {early_count} of {ROUND_COUNT} rounds",
    )


run_test(check_drain)
