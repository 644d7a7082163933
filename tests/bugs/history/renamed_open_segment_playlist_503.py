#!/usr/bin/python3
"""K8, P23a: a playlist that a merge renames within a low-latency segment must not stay at 503.

One replica loses power, and later the other two. Two merge, and then the third returns.
The control's channel has no parts.
"""

import time

import harness
from harness import Cluster, Publisher, fetch, wait_until


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1, controller_options=["merge_timeout=8s"]) as cluster:
        key = cluster.create_channel("match", *([] if is_control else ["--low-latency"]))
        survivor, lagging, late = map(cluster.get_process, cluster.get_channel("match")["replicas"])
        Publisher("match", key, [late, survivor], 9000)
        wait_until(lambda: fetch(lagging, "match/source/0.seg")[0] == 200, 40, "segment 0")
        cluster.kill_processes([lagging])
        path = f"match/source/{'2' if is_control else '3.1'}.seg"
        wait_until(lambda: fetch(survivor, path)[0] == 200, 40, path)
        cluster.kill_processes([survivor, late])
        cluster.erase_evidence([survivor, lagging, late])
        cluster.start_processes([survivor, lagging])
        wait_until(lambda: fetch(survivor, "match/source.2/playlist.m3u8")[0] == 200, 90, "a merge")
        cluster.start_processes([late])
        deadline = time.monotonic() + 20
        while True:
            status, body = fetch(survivor, "match/source/playlist.m3u8")
            if status == 200 or time.monotonic() > deadline:
                break
            time.sleep(0.5)
        return (status == 200, "200 for the old playlist within 20 s of the third replica's return",
                harness.describe_response(status, body))


harness.run_script(check_promise)
