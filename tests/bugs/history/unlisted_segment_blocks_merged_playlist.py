#!/usr/bin/python3
"""P8, P23a: after `merge_verified`, the old playlist of a channel without parts must be served.

All replicas lose power while one of them has the last record of segment 3, which is neither
committed nor listed. That replica and a second one merge, and then the third returns with its disk.
The longer `lease_duration` only widens the interval. The control loses power after the listing.
"""

import json
import time

import harness
from harness import Cluster, Publisher, fetch, wait_until

NODE_OPTIONS = ["log_level=debug", "lease_duration=4s", "progress_timeout=6s"]


def has_event(cluster, processes, **fields):
    paths = [cluster.directory / process["id"] / "log.jsonl" for process in processes]
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return any(fields.items() <= json.loads(line).items() for line in lines if line.endswith("}"))


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 5, 1, NODE_OPTIONS, ["merge_timeout=5s"]) as cluster:
        key = cluster.create_channel("match")
        state = cluster.get_channel("match")
        primary = cluster.get_process(state["renditions"]["source"]["primary"])
        replicas = [cluster.get_process(node_id) for node_id in state["replicas"]]
        first, second, late = sorted(replicas, key=lambda node: node is not primary)
        ingest = next(node for node in cluster.nodes if node not in [primary, *replicas])
        Publisher("match", key, [ingest], 9000)
        harness.fetch_playlist(ingest, "match/source/playlist.m3u8")
        wait_until(lambda: fetch(ingest, "match/source/2.seg")[0] == 200, 40, "segment 2")
        if is_control:
            wait_until(lambda: fetch(ingest, "match/source/3.seg")[0] == 200, 20, "segment 3")
        else:
            cluster.add_partition("fault", [primary], "out", [second, late])
            fields = {"event": "segment_synced", "rendition": "source", "sequence": 3}
            wait_until(lambda: has_event(cluster, [first], **fields), 20, "segment_synced")
        cluster.kill_processes(cluster.nodes)
        cluster.erase_evidence(cluster.nodes)
        if not is_control:
            cluster.delete_rules("fault")
        cluster.start_processes([node for node in cluster.nodes if node is not late])
        wait_until(lambda: fetch(first, "match/source.2/playlist.m3u8")[0] == 200, 90, "a merge")
        cluster.start_processes([late])
        controllers = [item for item in cluster.processes if item["role"] == "controller"]
        wait_until(
            lambda: has_event(cluster, controllers, event="merge_verified"), 40, "merge_verified"
        )
        deadline = time.monotonic() + 20
        while True:
            status, body = fetch(first, "match/source/playlist.m3u8?rewind=1")
            if status == 200 or time.monotonic() > deadline:
                break
            time.sleep(0.5)
        return (
            status == 200,
            "200 for source/playlist.m3u8 within 20 s of merge_verified",
            harness.describe_response(status, body),
        )


harness.run_script(check_promise)
