#!/usr/bin/python3
"""Acknowledged frames must survive, and a playlist must not go backwards (B5, B6).

One replica lags, one is lost, and the third starts from a copy of its data directory that is 7 s
old. The control restarts the third replica with its current directory.
"""

import os
import shutil
import signal
import subprocess
import time

import harness
from harness import Cluster, Publisher, fetch_playlist, wait_until


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1, controller_options=["merge_timeout=8s"]) as cluster:
        key = cluster.create_channel("match")
        restored, lagging, lost = map(cluster.get_process, cluster.get_channel("match")["replicas"])
        publisher = Publisher("match", key, [lost, restored], 9000)
        time.sleep(5)
        cluster.kill_processes([lagging])
        path = restored["data_directory"]
        cluster.send_signal([restored], signal.SIGSTOP)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", path, path + ".old"], check=True)
        cluster.send_signal([restored], signal.SIGCONT)
        time.sleep(7)
        before = fetch_playlist(restored, "match/source/playlist.m3u8")
        cluster.kill_processes([restored, lost])
        if not is_control:
            shutil.rmtree(path)
            os.rename(path + ".old", path)
        cluster.erase_evidence([restored])
        cluster.start_processes([restored, lagging])
        wait_until(lambda: publisher.is_stopped, 60, "the end of the session")
        time.sleep(5)
        final_index = publisher.errors[-1]["next_frame_index"]
        after = fetch_playlist(restored, "match/source/playlist.m3u8") or before
        return (
            final_index >= publisher.acknowledged_count and after["end"] >= before["end"],
            f"{publisher.acknowledged_count} frames, a playlist that ends at {before['end']} or "
            "later",
            f"{final_index} frames, a playlist that ends at {after['end']}",
        )


harness.run_script(check_promise)
