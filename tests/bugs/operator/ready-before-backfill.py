#!/usr/bin/python3
"""Replacing disks one at a time, gated by /readyz and `channel show`, must lose no retained
segment.

Trigger: the next disk is replaced 2 s after both report a healthy state. Control: it is replaced
once the previous node has all segment files again.
"""

import shutil
import time
from pathlib import Path

from harness import Cluster, fetch_digests, list_segments, print_step, run_test, wait_until

SEGMENT_COUNT = 15


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    # With this rate, 30 s of video take as long to copy as 8 minutes do with the default.
    cluster.start_cluster("1,1,1", "--node-option", "repair_mib_per_second=2")
    nodes = cluster.list_processes("node")
    stream_key = cluster.create_channel("final")
    cluster.run_command("publish", "final", "--key", stream_key, "--frames", 60 * SEGMENT_COUNT)
    paths = [f"final/source/{sequence}.seg" for sequence in range(SEGMENT_COUNT)]
    wait_until(lambda: paths[-1] in list_segments(nodes[0], "final/source"), "the last segment")
    digests = fetch_digests(nodes[0], paths)

    def count_segment_files():
        return [len(list(Path(node["data_directory"]).glob("segments/*"))) for node in nodes]

    def is_healthy():
        statuses = {cluster.call_admin_api(node, "GET", "/readyz")[0] for node in nodes}
        return (
            statuses == {200}
            and not cluster.run_json_command("channel", "show", "final")["problems"]
        )

    for node in nodes:
        cluster.kill_process(node["id"])
        shutil.rmtree(node["data_directory"])
        cluster.start_process(node)
        wait_until(is_healthy, "readiness without problems", 90)
        if is_control:
            wait_until(lambda: len(set(count_segment_files())) == 1, "a complete backfill", 90)
        time.sleep(2)
        print_step(
            f"replaced the disk of {node['id']}: segment_file_counts={count_segment_files()}"
        )
    time.sleep(15)
    served = fetch_digests(nodes[0], paths)
    got = {"served_segment_count": sum(served[path] == digests[path] for path in paths)}
    return {"served_segment_count": SEGMENT_COUNT}, got


if __name__ == "__main__":
    run_test(check_promise)
