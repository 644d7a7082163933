#!/usr/bin/python3
"""OPS-2: `cluster restore` with another cluster's backup must not replace a channel.

Trigger: the other cluster has deleted and re-created a channel of the same name.
Control: it has created that channel only once. A refusal of the backup keeps the promise.
"""

import time

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1")
    node = cluster.get_process("c1-n1")
    stream_key = cluster.create_channel("final")
    wait_until(lambda: publish_frames(node, "final", stream_key, 180) == "accepted", "a broadcast")
    wait_until(lambda: len(list_segments(node, "final/source")) >= 3, "three segments")
    digests = fetch_digests(node, list_segments(node, "final/source"))

    staging = Cluster(program, root_directory / "staging")
    staging.start_cluster("1,1,1", "--subnet", "127.78")
    staging_key = staging.create_channel("final")
    if not is_control:
        staging.run_command("channel", "delete", "final")
        staging_key = staging.create_channel("final")
    backup_path = root_directory / "staging.json"
    staging.run_command("cluster", "backup", "--out", backup_path)
    staging.run_command("cluster", "down")

    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")
    result = cluster.run_command("cluster", "restore", "--from", backup_path, check=False)
    print_step(f"restore exited with {result.returncode}: {result.stdout}{result.stderr}")
    time.sleep(15)
    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")
    got = {
        "segments": fetch_digests(node, digests),
        "stream_key": publish_frames(node, "final", stream_key, 1, timeout_s=10),
        "staging_key": publish_frames(node, "final", staging_key, 1, timeout_s=5),
    }
    return {"segments": digests, "stream_key": "accepted", "staging_key": "unauthorized"}, got


if __name__ == "__main__":
    run_test(check_promise)
