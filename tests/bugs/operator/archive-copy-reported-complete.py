#!/usr/bin/python3
"""`channel show` must list a problem until the replicas have copied a recovery's archive.

Trigger: the survivor, which is no new replica, loses its uplink for 5 s during the copy.
Control: no outage. Both runs replace its disk as soon as the runbook's two checks pass.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, fetch_digests, list_segments, print_step, publish_frames
from harness import run_test, wait_until

SEGMENT_COUNT = 12
OPTIONS = ("--node-option", "repair_mib_per_second=1")
LADDER = "720p:8000000:500,360p:100000:200"  # 2 MB per segment, so the copy takes about 24 s.


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2", *OPTIONS)
    stream_key = cluster.create_channel("final", "--ladder", LADDER)

    def show_channel():
        return cluster.run_json_command("channel", "show", "final")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    def list_retained_segments():
        paths = list_segments(survivor, "final/720p", "?rewind=1")
        return len(paths) == SEGMENT_COUNT and paths

    def is_replacement_allowed():
        is_ready = cluster.call_admin_api(survivor, "GET", "/readyz")[0] == 200
        return is_ready and not show_channel()["problems"]

    survivor_id, *lost_ids = show_channel()["replicas"]
    survivor = cluster.get_process(survivor_id)
    publish_frames(survivor, "final", stream_key, 60 * SEGMENT_COUNT)
    digests = fetch_digests(survivor, wait_until(list_retained_segments, "every segment"))
    time.sleep(2)
    for node_id in lost_ids:
        cluster.kill_process(node_id)
    cluster.run_command("node", "drain", survivor_id)  # Placement then omits it in every run.
    wait_until(recover_channel, "a recovery")
    cluster.run_command("node", "undrain", survivor_id)
    replica_ids = show_channel()["replicas"]
    if survivor_id in replica_ids:
        raise SetupError(f"survivor_id={survivor_id} is in replica_ids={replica_ids}")
    wait_until(lambda: "replica_backfilling" in str(show_channel()["problems"]), "the copy")

    if not is_control:
        outage = cluster.start_command("fault", "partition", "--node", survivor_id, "--for", "5s")
    wait_until(is_replacement_allowed, "/readyz 200 and a channel without problems", 90)
    file_counts = [len(list(cluster.directory.glob(f"{i}/data/segments/*"))) for i in replica_ids]
    print_step(f"no problem is listed, with file_counts={file_counts} of {3 * SEGMENT_COUNT}")
    cluster.kill_process(survivor_id)
    shutil.rmtree(survivor["data_directory"])
    if not is_control:
        outage.wait()
    cluster.start_process(survivor)
    time.sleep(8)

    replica = cluster.get_process(replica_ids[0])
    with ThreadPoolExecutor(SEGMENT_COUNT) as pool:
        results = pool.map(lambda path: fetch_digests(replica, [path])[path], digests)
    lost = {path: result for path, result in zip(digests, results) if result != digests[path]}
    return {"lost_segments": {}}, {"lost_segments": lost}


if __name__ == "__main__":
    run_test(check_promise)
