#!/usr/bin/python3
"""Without a quorum, a plain reload must get 503 after 2 s, also beside another viewer's reload.

The control omits the other viewer.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import Cluster, Publisher, fetch, fetch_playlist, wait_until

PLAYLIST = "match/source/playlist.m3u8"


def check_promise(build_directory, is_control):
    # With one viewer thread, both connections share a RequestCoalescer.
    with Cluster(build_directory, 3, 1, ["http_threads=1"]) as cluster:
        node, *others = cluster.nodes
        Publisher("match", cluster.create_channel("match"), cluster.nodes, 60).join(30)
        wait_until(lambda: fetch_playlist(node, PLAYLIST), 10, "the playlist")
        cluster.send_signal(others, signal.SIGSTOP)
        time.sleep(0.5)
        with ThreadPoolExecutor() as executor:
            if not is_control:
                executor.submit(fetch, node, PLAYLIST)
            time.sleep(0.2)
            start_time = time.monotonic()
            status, _ = fetch(node, PLAYLIST)
            elapsed_s = time.monotonic() - start_time
        return status == 503 and elapsed_s < 3, "503 after 2 s", f"{status} after {elapsed_s:.1f} s"


harness.run_script(check_promise)
