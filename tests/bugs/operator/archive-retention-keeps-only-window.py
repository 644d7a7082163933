#!/usr/bin/python3
"""With archive_retention=10m, the segments from before `channel recover` must outlive
retention=30s.

Trigger: the channel has retention=30s. Control: it has retention=10m itself.
"""

import shutil
import time

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("1,1,1", "--controller-option", "archive_retention=10m")
    stream_key = cluster.create_channel("final", "--retention", "10m" if is_control else "30s")
    survivor, *other_nodes = cluster.list_processes("node")
    publish_frames(survivor, "final", stream_key, 720)
    wait_until(
        lambda: "final/source/11.seg" in list_segments(survivor, "final/source"), "12 segments"
    )
    for node in other_nodes:
        cluster.kill_process(node["id"])
        shutil.rmtree(node["data_directory"])
    cluster.run_command("cluster", "up")
    cluster.run_command("channel", "recover", "final")

    def count_served():
        served = fetch_digests(survivor, [f"final/source/{sequence}.seg" for sequence in range(12)])
        print_step(f"served: {list(served.values())}")
        return {
            "served_segment_count": sum(not value.startswith("status") for value in served.values())
        }

    expected = count_served()
    time.sleep(60)
    return expected, count_served()


if __name__ == "__main__":
    run_test(check_promise)
