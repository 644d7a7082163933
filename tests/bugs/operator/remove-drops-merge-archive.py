#!/usr/bin/python3
"""OPS-15: `node remove` must move the segments of a merge's archive.

Trigger: one replica starts from an old copy of its disk, so the merge gets an archive. Its three
replicas are then removed, one at a time. Control: that replica starts from its current disk.
"""

import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, fetch_digests, list_segments, poll_until, publish_frames
from harness import run_test, wait_until

OPTIONS = ("--controller-option", "merge_timeout=4s")


def list_lost_segments(node, digests):
    def fetch_lost_segments():
        with ThreadPoolExecutor(len(digests)) as pool:
            results = pool.map(lambda path: fetch_digests(node, [path])[path], digests)
        return {path: result for path, result in zip(digests, results) if result != digests[path]}

    poll_until(lambda: not fetch_lost_segments(), 10)
    return fetch_lost_segments()


def wait_until_healthy(cluster, replica_ids):
    def is_healthy():
        nodes = map(cluster.get_process, replica_ids)
        return all(cluster.call_admin_api(node, "GET", "/readyz")[0] == 200 for node in nodes) and (
            not cluster.run_json_command("channel", "show", "final")["problems"]
        )

    wait_until(is_healthy, "/readyz 200 and a channel without problems")


def merge_channel(cluster, is_rolled_back):
    """Return the replicas' ids, the excluded one last, and the digests of the listed segments."""
    stream_key = cluster.create_channel("final")
    replica_ids = cluster.run_json_command("channel", "show", "final")["replicas"]
    restored, lagging, excluded = map(cluster.get_process, replica_ids)

    def publish_segments(total_count):
        def list_paths():
            paths = [
                path
                for name in ("source", "720p", "360p")
                for path in list_segments(restored, f"final/{name}", "?rewind=1")
            ]
            return len(paths) == 3 * total_count and paths

        publish_frames(restored, "final", stream_key, 180)
        return wait_until(list_paths, f"total_count={total_count} segments")

    publish_segments(3)
    cluster.kill_process(lagging["id"])
    path = restored["data_directory"]
    os.kill(restored["pid"], signal.SIGSTOP)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", path, f"{path}.old"], check=True)
    os.kill(restored["pid"], signal.SIGCONT)
    digests = fetch_digests(restored, publish_segments(6))
    time.sleep(3)  # The primaries release their leases, and so resend nothing.
    for node in (restored, excluded):
        cluster.run_command("fault", "power-loss", "--node", node["id"])
    if is_rolled_back:
        shutil.rmtree(path)
        os.rename(f"{path}.old", path)
    for node in (restored, lagging):
        cluster.start_process(node)
    wait_until(lambda: cluster.read_events("tails_merged"), "a merge")
    cluster.start_process(excluded)
    outcome = "unmerged_data_archived" if is_rolled_back else "merge_verified"
    wait_until(lambda: cluster.read_events(outcome), f"the event {outcome}")
    wait_until_healthy(cluster, replica_ids)
    if lost := list_lost_segments(restored, digests):
        raise SetupError(f"the merge has lost {lost}")
    time.sleep(3)
    return replica_ids, digests


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2", *OPTIONS)
    replica_ids, digests = merge_channel(cluster, is_rolled_back=not is_control)
    for node_id in replica_ids:
        cluster.run_command("node", "remove", node_id)
    node = next(n for n in cluster.list_processes("node") if n["id"] not in replica_ids)
    return {"lost_segments": {}}, {"lost_segments": list_lost_segments(node, digests)}


if __name__ == "__main__":
    run_test(check_promise)
