#!/usr/bin/python3
"""P8: after a merge, a reload of an old playlist with a low _HLS_msn does not go backwards.

One replica lags, one is lost, and the third starts from an older copy of its data directory. The
control sends a plain reload.
"""

import os
import shutil
import signal
import subprocess

import harness
from harness import Cluster, Publisher, fetch_playlist, wait_until

PATH = "match/source/playlist.m3u8"


def wait_for_playlist(node, minimum_end):
    def fetch_end():
        playlist = fetch_playlist(node, PATH)
        return playlist and playlist["end"] >= minimum_end and playlist["end"]

    return wait_until(fetch_end, 60, f"a playlist with {minimum_end=}")


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, controller_options=["merge_timeout=5s"]) as cluster:
        key = cluster.create_channel("match")
        restored, lagging, lost = cluster.nodes
        Publisher("match", key, [lost, restored], 9000)
        wait_for_playlist(lagging, 2)
        cluster.kill_processes([lagging])
        directory = restored["data_directory"]
        cluster.send_signal([restored], signal.SIGSTOP)
        # cp fails if the node removes a file before SIGSTOP takes effect.
        command = ["cp", "-aT", directory, directory + ".old"]
        wait_until(lambda: subprocess.run(command).returncode == 0, 20, "the copy")
        cluster.send_signal([restored], signal.SIGCONT)
        seen_end = wait_for_playlist(restored, wait_for_playlist(restored, 2) + 2)
        cluster.kill_processes([restored, lost])
        shutil.rmtree(directory)
        os.rename(directory + ".old", directory)
        cluster.erase_evidence([restored])
        cluster.start_processes([restored, lagging])
        wait_until(lambda: fetch_playlist(restored, "match/source.2/playlist.m3u8"), 90, "a merge")
        playlist = fetch_playlist(restored, PATH + ("" if is_control else "?_HLS_msn=0"))
        return (
            not playlist or playlist["end"] >= seen_end,
            f"an error, or a playlist that ends at {seen_end} or later",
            f"a playlist that ends at {playlist['end']}" if playlist else "an error",
        )


harness.run_script(check_promise)
