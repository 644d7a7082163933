#!/usr/bin/python3
"""`channel show` must list a problem until the replicas have copied every recovery's archive.

Trigger: the survivor of a second recovery loses its uplink for 15 s, while the new replicas copy
the first archive from it. Control: no outage. Each survivor's disk is replaced as soon as
`channel show` lists no problem.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, fetch_digests, list_segments, print_step, publish_frames, run_test
from harness import wait_until

SEGMENT_COUNT = 12
OPTIONS = ("--node-option", "repair_mib_per_second=1")
LADDER = "720p:8000000:500,360p:100000:200"  # 2 MB per segment, so a copy takes about 24 s.


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("3,3,3", *OPTIONS)
    stream_key = cluster.create_channel("final", "--ladder", LADDER)
    drained_ids = []

    def show_channel():
        return cluster.run_json_command("channel", "show", "final")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    def lose_two_replicas():
        survivor_id, *lost_ids = show_channel()["replicas"]
        for node_id in lost_ids:
            cluster.kill_process(node_id)
        drained_ids.append(survivor_id)
        cluster.run_command("node", "drain", *drained_ids)  # Placement then omits them.
        wait_until(recover_channel, "a recovery")
        cluster.run_command("node", "undrain", *drained_ids)
        wait_until(lambda: "replica_backfilling" in str(show_channel()["problems"]), "the copy")
        return cluster.get_process(survivor_id)

    def replace_disk(node):
        wait_until(lambda: not show_channel()["problems"], "a channel without problems", 90)
        print_step(f"no problem is listed, so {node['id']} gets a new disk")
        cluster.kill_process(node["id"])
        shutil.rmtree(node["data_directory"])
        cluster.start_process(node)

    def list_retained_segments():
        paths = list_segments(node, "final/720p", "?rewind=1")
        return len(paths) == SEGMENT_COUNT and paths

    node = cluster.get_process(show_channel()["replicas"][0])
    publish_frames(node, "final", stream_key, 60 * SEGMENT_COUNT)
    digests = fetch_digests(node, wait_until(list_retained_segments, "every segment"))
    time.sleep(2)
    replace_disk(lose_two_replicas())
    wait_until(lambda: publish_frames(node, "final", stream_key, 30) == "accepted", "a session")
    time.sleep(3)

    survivor = lose_two_replicas()
    time.sleep(5)  # The second archive has one short segment per rendition.
    if not is_control:
        cluster.start_command("fault", "partition", "--node", survivor["id"], "--for", "15s")
    replace_disk(survivor)
    time.sleep(15)
    with ThreadPoolExecutor(SEGMENT_COUNT) as pool:
        results = pool.map(lambda path: fetch_digests(node, [path])[path], digests)
    lost = {path: result for path, result in zip(digests, results) if result != digests[path]}
    return {"lost_segments": {}}, {"lost_segments": lost}


if __name__ == "__main__":
    run_test(check_promise)
