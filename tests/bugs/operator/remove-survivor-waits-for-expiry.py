#!/usr/bin/python3
"""OPS-15: `node remove` of a recovery's survivor must end once its segments have three copies.

The segments must outlive the survivor. The control removes a lost replica.
"""

from harness import Cluster, fetch_digests, list_segments, poll_until, publish_frames, run_test
from harness import wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    key = cluster.create_channel("final")
    replica_ids = cluster.list_channels()["final"]["replicas"]
    viewer, other, _ = (n for n in cluster.list_processes("node") if n["id"] not in replica_ids)
    wait_until(lambda: publish_frames(viewer, "final", key, 180) == "accepted", "a broadcast")
    wait_until(lambda: len(list_segments(viewer, "final/source")) >= 3, "three segments")
    digests = fetch_digests(viewer, list_segments(viewer, "final/source"))
    for node_id in replica_ids[1:]:
        cluster.kill_process(node_id)
    recovery = ("channel", "recover", "final")
    wait_until(lambda: cluster.run_command(*recovery, check=False).returncode == 0, "a recovery")
    node_id = replica_ids[1] if is_control else replica_ids[0]
    result = cluster.run_command("node", "remove", node_id, "--timeout", "40s", check=False)
    cluster.kill_process(viewer["id"])  # It has cached the segments.
    is_served = poll_until(lambda: fetch_digests(other, digests) == digests, 15)
    return {"error": "", "is_served": True}, {"error": result.stderr, "is_served": is_served}


if __name__ == "__main__":
    run_test(check_promise)
