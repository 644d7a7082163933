#!/usr/bin/python3
"""Adding a host that served another cluster must not change this cluster's channels.

Release 0.3.0 (VMESH_0_3_0_DIRECTORY) created both clusters, and only this one was upgraded.
Trigger: the added node has a data directory of the other cluster, in which some node also had the
added node's id. Control: its data directory is empty.
"""

import os
import shutil
import time
from pathlib import Path

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until


def check_promise(program, root_directory, is_control):
    old_program = Path(os.environ["VMESH_0_3_0_DIRECTORY"]).resolve() / "vmesh"
    staging = Cluster(old_program, root_directory / "staging").start_cluster(
        "2,1,1", "--subnet", "127.78"
    )
    staging.create_channel("final")
    staging.create_channel("staging-only")
    for _ in range(25):  # Gives its etcd a higher revision than the newer cluster's.
        staging.run_command("channel", "end", "final")
    time.sleep(2)
    staging.run_command("cluster", "down")

    cluster = Cluster(old_program, root_directory / "mesh").start_cluster("1,1,1")
    node = cluster.get_process("c1-n1")
    stream_key = cluster.create_channel("final")
    publish_frames(node, "final", stream_key, 180)
    wait_until(lambda: len(list_segments(node, "final/source")) == 3, "three segments")
    digests = fetch_digests(node, list_segments(node, "final/source"))

    cluster.run_command("cluster", "down")
    cluster.program = program
    cluster.run_command("cluster", "up")
    cluster.run_command("cluster", "add", "--cabinet", "c1")  # Writes settings and credentials.
    added_node = cluster.get_process("c1-n2")
    cluster.kill_process(added_node["id"])
    shutil.rmtree(added_node["data_directory"])
    if not is_control:
        shutil.move(staging.get_process("c3-n1")["data_directory"], added_node["data_directory"])
    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")
    cluster.start_process(added_node)
    time.sleep(20)
    print_step(f"segment_file_count={len(list(cluster.directory.glob('*/data/segments/*')))}")

    served = fetch_digests(node, digests)
    got = {
        "channels": sorted(cluster.list_channels()),
        "served_segment_count": sum(served[path] == digests[path] for path in digests),
        "stream_key": publish_frames(node, "final", stream_key, 1, timeout_s=5),
    }
    return {"channels": ["final"], "served_segment_count": 3, "stream_key": "accepted"}, got


if __name__ == "__main__":
    run_test(check_promise)
