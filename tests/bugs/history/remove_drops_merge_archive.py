#!/usr/bin/python3
"""OPS-15, P3, B5: `node remove` must move the segments of a merge's archive too.

One replica lags, and a second starts from an older copy of its data directory. They merge. The
third returns with its disk, so its further segments become an archive, which every node serves.
The three nodes are then removed one at a time, and each is stopped once its command has succeeded.
The control stops at the archive, and removes no node.
"""

import os
import shutil
import signal
import subprocess
import time

import harness
from harness import Cluster, Publisher, describe_response, fetch, fetch_playlist, wait_until

PLAYLIST_PATH = "match/source/playlist.m3u8"


def create_archive(cluster, key, replicas, viewer_node):
    """Return the playlist that was listed before the power loss."""
    restored, lagging, excluded = replicas
    Publisher("match", key, [viewer_node], 9000)
    wait_until(lambda: fetch(viewer_node, "match/source/1.seg")[0] == 200, 40, "segment 1")
    cluster.kill_processes([lagging])
    directory = restored["data_directory"]
    cluster.send_signal([restored], signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", directory, directory + ".old"], check=True)
    cluster.send_signal([restored], signal.SIGCONT)
    playlist = wait_until(
        lambda: fetch_playlist(viewer_node, PLAYLIST_PATH + "?_HLS_msn=4"), 15, "segment 4"
    )
    cluster.kill_processes(replicas)
    cluster.erase_evidence(replicas)
    shutil.rmtree(directory)
    os.rename(directory + ".old", directory)
    cluster.start_processes([restored, lagging])
    wait_until(lambda: fetch_playlist(viewer_node, "match/source.2/playlist.m3u8"), 60, "a merge")
    cluster.start_processes([excluded])
    wait_until(
        lambda: (fetch_playlist(viewer_node, PLAYLIST_PATH) or {}).get("ended"), 40, "the archive"
    )
    return playlist


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 6, 1, controller_options=["merge_timeout=5s"]) as cluster:
        key = cluster.create_channel("match")
        replicas = list(map(cluster.get_process, cluster.get_channel("match")["replicas"]))
        viewer_node = next(node for node in cluster.nodes if node not in replicas)
        playlist = create_archive(cluster, key, replicas, viewer_node)
        paths = [PLAYLIST_PATH] + [f"match/source/{number}.seg" for number in playlist["segments"]]
        for path in paths:
            wait_until(lambda: fetch(viewer_node, path)[0] == 200, 20, path)
        for node in [] if is_control else replicas:
            cluster.run_command("node", "remove", node["id"], is_remote=True, timeout_s=60)
            cluster.kill_processes([node])
        cluster.kill_processes([viewer_node])  # Empties its cache.
        cluster.start_processes([viewer_node])
        cluster.wait_ready([viewer_node])
        deadline = time.monotonic() + 15
        failures = dict.fromkeys(paths)
        while failures and time.monotonic() < deadline:
            responses = {path: describe_response(*fetch(viewer_node, path)) for path in failures}
            failures = {path: text for path, text in responses.items() if text != "200"}
        problems = (cluster.get_channel("match") or {}).get("problems")
        return not failures, f"200 for {len(paths)} listed URLs", f"{failures}, problems {problems}"


harness.run_script(check_promise)
