#!/usr/bin/python3
"""An emptied etcd must delete no data, reuse no URL and revive no key while all nodes keep their
disks.

Trigger: two of six nodes were off during earlier changes, and start 20 s before the other four.
Control: all six start together. Neither run uses `accept-store` or a backup.
"""

import json
import shutil
import time

from harness import Cluster, fetch_digests, list_segments, poll_until, print_step, publish_frames
from harness import run_test, wait_until

STALE_IDS = ("c1-n2", "c2-n2")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    node = cluster.get_process("c3-n1")
    old_key = cluster.create_channel("rotated")
    cluster.create_channel("final")
    time.sleep(3)
    for node_id in STALE_IDS:
        cluster.kill_process(node_id)
    time.sleep(8)
    # If both stale nodes are replicas, only a repetition after their return prints the new key.
    rotation = ("channel", "rotate-key", "rotated", "--idempotency-key", "rotation-without-nodes")
    replica_ids = cluster.list_channels()["rotated"]["replicas"]
    result = cluster.run_command(*rotation, "--json", check=False)
    is_unconfirmed = set(STALE_IDS) <= set(replica_ids)
    if is_unconfirmed != ("etcd has the new key" in result.stderr):
        return {"is_unconfirmed": is_unconfirmed}, {"replicas": replica_ids, "error": result.stderr}
    new_key = None if is_unconfirmed else json.loads(result.stdout)["stream_key"]
    replica_ids = cluster.list_channels()["final"]["replicas"]
    if not cluster.delete_channel("final") and not set(STALE_IDS) <= set(replica_ids):
        return {"is_deleted": True}, {"is_deleted": False, "replicas": replica_ids}
    publish_frames(node, "final", cluster.create_channel("final"), 180)
    wait_until(lambda: len(list_segments(node, "final/source")) == 3, "three segments")
    digests = fetch_digests(node, list_segments(node, "final/source"))
    time.sleep(3)
    cluster.run_command("cluster", "down")
    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")

    for process in cluster.list_processes():
        if process["role"] == "etcd":
            shutil.rmtree(process["data_directory"])
            cluster.start_process(process, "--initial-cluster-token=second")
        elif process["role"] == "controller" or process["id"] in STALE_IDS or is_control:
            cluster.start_process(process)
    time.sleep(20)
    cluster.run_command("cluster", "up")
    time.sleep(10)
    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")

    served = fetch_digests(node, digests)
    print_step(f"served: {served}")
    got = {
        "served_segment_count": sum(served[path] == digests[path] for path in digests),
        "replaced_key": publish_frames(node, "rotated", old_key, 60),
    }
    new_key = new_key or cluster.run_json_command(*rotation)["stream_key"]
    got["new_key"] = publish_frames(node, "rotated", new_key, 60)
    cluster.run_command("channel", "recover", "final", check=False)  # Refused with a quorum.
    stream_key = cluster.run_json_command("channel", "rotate-key", "final")["stream_key"]
    poll_until(lambda: publish_frames(node, "final", stream_key, 180) == "accepted", 10)
    time.sleep(2)
    served = fetch_digests(node, digests)
    got["reused_url_count"] = sum(
        served[path] != digests[path] and not served[path].startswith("status") for path in digests
    )
    expected = {"served_segment_count": 3, "replaced_key": "unauthorized", "new_key": "accepted"}
    return expected | {"reused_url_count": 0}, got


if __name__ == "__main__":
    run_test(check_promise)
