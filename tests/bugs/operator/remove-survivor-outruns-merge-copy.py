#!/usr/bin/python3
"""OPS-15: `node remove` of a recovery's survivor must wait for the copy of a merge's archive.

Trigger: the removal starts right after the recovery, and the merge's archive is the larger one.
Control: it starts once `channel show` lists no problem.
A low repair rate stands for large archives.
"""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, fetch_digests, list_segments, poll_until, print_step
from harness import publish_frames, run_test, wait_until

OPTIONS = ("--controller-option", "merge_timeout=4s", "--node-option", "repair_mib_per_second=1")
SEGMENT_COUNT = 12


def list_lost_segments(node, digests):
    def fetch_lost_segments():
        with ThreadPoolExecutor(len(digests)) as pool:
            results = pool.map(lambda path: fetch_digests(node, [path])[path], digests)
        return {path: result for path, result in zip(digests, results) if result != digests[path]}

    poll_until(lambda: not fetch_lost_segments(), 10)
    return fetch_lost_segments()


def create_merge_archive(cluster):
    """Return the replicas, the excluded one last, and the digests of the listed segments."""
    stream_key = cluster.create_channel("final", "--ladder", "720p:6000000:500,360p:100000:200")
    replica_ids = cluster.list_channels()["final"]["replicas"]
    restored, lagging, excluded = replicas = list(map(cluster.get_process, replica_ids))

    def publish_segments(count, total_count):
        def list_paths():
            paths = list_segments(restored, "final/720p", "?rewind=1")
            return len(paths) == total_count and paths

        publish_frames(restored, "final", stream_key, 60 * count)
        return wait_until(list_paths, f"{total_count=} segments")

    publish_segments(1, 1)
    time.sleep(2)
    cluster.kill_process(lagging["id"])
    path = restored["data_directory"]
    os.kill(restored["pid"], signal.SIGSTOP)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", path, f"{path}.old"], check=True)
    os.kill(restored["pid"], signal.SIGCONT)
    digests = fetch_digests(restored, publish_segments(SEGMENT_COUNT - 1, SEGMENT_COUNT))
    time.sleep(3)  # The primaries release their leases, and so resend nothing.
    for node in (restored, excluded):
        cluster.run_command("fault", "power-loss", "--node", node["id"])
    shutil.rmtree(path)
    os.rename(f"{path}.old", path)
    for node in (restored, lagging):
        cluster.start_process(node)
    wait_until(lambda: cluster.read_events("tails_merged"), "a merge")
    cluster.start_process(excluded)
    wait_until(lambda: cluster.read_events("unmerged_data_archived"), "an archive")
    return replicas, digests


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2", *OPTIONS)
    replicas, digests = create_merge_archive(cluster)
    survivor = replicas[-1]

    def has_no_problem():
        return not cluster.run_json_command("channel", "show", "final")["problems"]

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    time.sleep(3)
    wait_until(has_no_problem, "three copies of the archive", 90)
    if lost := list_lost_segments(survivor, digests):
        raise SetupError(f"the merge has lost {lost}")
    for node in replicas[:-1]:
        cluster.kill_process(node["id"])
    cluster.run_command("node", "drain", survivor["id"])  # Placement then omits it in every run.
    wait_until(recover_channel, "a recovery")
    if is_control:
        time.sleep(3)
        wait_until(has_no_problem, "the copies", 90)
    result = cluster.run_command("node", "remove", survivor["id"], "--timeout", "60s", check=False)
    print_step(f"node remove: returncode={result.returncode} {result.stderr}")
    replica_ids = [node["id"] for node in replicas]
    node = next(node for node in cluster.list_processes("node") if node["id"] not in replica_ids)
    return {"lost_segments": {}}, {"lost_segments": list_lost_segments(node, digests)}


if __name__ == "__main__":
    run_test(check_promise)
