#!/usr/bin/python3
"""OPS-15: `node remove` must not return until a recovery's archive has moved.

Trigger: the nodes that take over have space for the channel, but not also for its archive.
Control: they have no storage limit. The recovery's survivor is lost after three nodes have copies.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until

SEGMENT_COUNT = 6


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("3,3,3")
    stream_key = cluster.create_channel("final", "--ladder", "720p:6000000:500,360p:100000:200")

    def show_channel():
        return cluster.run_json_command("channel", "show", "final")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    def list_retained_segments():
        paths = list_segments(survivor, "final/720p", "?rewind=1")
        return len(paths) == SEGMENT_COUNT and paths

    first_ids = show_channel()["replicas"]
    survivor = cluster.get_process(first_ids[0])
    publish_frames(survivor, "final", stream_key, 60 * SEGMENT_COUNT)
    digests = fetch_digests(survivor, wait_until(list_retained_segments, "every segment"))
    time.sleep(2)
    for node_id in first_ids[1:]:
        cluster.kill_process(node_id)
    cluster.run_command("node", "drain", survivor["id"])  # Placement then omits it in every run.
    wait_until(recover_channel, "a recovery")
    time.sleep(3)
    wait_until(lambda: not show_channel()["problems"], "three copies of the archive")
    cluster.kill_process(survivor["id"])

    second_ids = show_channel()["replicas"]
    spare_nodes = [
        node for node in cluster.list_processes("node") if node["id"] not in first_ids + second_ids
    ]
    options = () if is_control else ("--set", "storage_limit_mib=400")
    for node in spare_nodes:
        cluster.kill_process(node["id"])
        cluster.start_process(node, *options)
    time.sleep(5)
    for node_id in second_ids:
        try:
            cluster.run_command("node", "remove", node_id, timeout_s=40)
        except subprocess.TimeoutExpired:
            break  # Waiting for space keeps the promise.
        print_step(f"removed {node_id}, problems={[p['code'] for p in show_channel()['problems']]}")
    time.sleep(3)
    with ThreadPoolExecutor(SEGMENT_COUNT) as pool:
        results = pool.map(lambda path: fetch_digests(spare_nodes[0], [path])[path], digests)
    lost = {path: result for path, result in zip(digests, results) if result != digests[path]}
    return {"lost_segments": {}}, {"lost_segments": lost}


if __name__ == "__main__":
    run_test(check_promise)
