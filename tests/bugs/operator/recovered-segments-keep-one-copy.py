#!/usr/bin/python3
"""Replacing one disk of a healthy channel must lose no segment from before `channel recover`.

Trigger: two replicas lose their disks together, so the channel is recovered from the third.
Control: they lose them one after another. Both runs then replace the third disk by the runbook.
"""

import shutil
import time

from harness import Cluster, fetch_digests, list_segments, poll_until, print_step, publish_frames
from harness import run_test, wait_until

REPAIR_TIMEOUT_S = 125  # P19 allows 120 s.


def replace_disks(cluster, nodes):
    for node in nodes:
        cluster.kill_process(node["id"])
    time.sleep(0.5)
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        cluster.start_process(node)


def wait_until_healthy(cluster, nodes):
    def is_healthy():
        return all(
            cluster.call_admin_api(node, "GET", "/readyz")[0] == 200 for node in nodes
        ) and not cluster.run_json_command("channel", "show", "final")["problems"]

    wait_until(is_healthy, "/readyz 200 at every node, and a channel without problems")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1")
    survivor, *other_nodes = nodes = cluster.list_processes("node")
    publish_frames(survivor, "final", cluster.create_channel("final"), 180)
    wait_until(lambda: len(list_segments(survivor, "final/source")) == 3, "three segments")
    digests = fetch_digests(survivor, list_segments(survivor, "final/source"))

    def count_segment_files():
        return [len(list(cluster.directory.glob(f"{n['id']}/data/segments/*"))) for n in nodes]

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    wait_until(lambda: min(count_segment_files()) >= 9, "nine segment files at each replica")
    if is_control:
        for node in other_nodes:
            replace_disks(cluster, [node])
            wait_until_healthy(cluster, nodes)
    else:
        replace_disks(cluster, other_nodes)
        wait_until(recover_channel, "a recovery")
        wait_until_healthy(cluster, nodes)
    poll_until(lambda: min(count_segment_files()) >= 9, REPAIR_TIMEOUT_S)
    print_step(f"segment_file_counts={count_segment_files()}")
    wait_until(lambda: fetch_digests(survivor, digests) == digests, "the survivor's segments")

    replace_disks(cluster, [survivor])
    wait_until_healthy(cluster, nodes)
    print_step(f"segment_file_counts={count_segment_files()}")
    poll_until(lambda: fetch_digests(other_nodes[0], digests) == digests, 5)
    return digests, fetch_digests(other_nodes[0], digests)


if __name__ == "__main__":
    run_test(check_promise)
