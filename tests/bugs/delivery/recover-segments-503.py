#!/usr/bin/python3
"""OPS-19, P3: after `channel recover`, every node serves the survivor's segments.

The control loses the last two replicas of the membership instead of the first two.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1,1,1,1") as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 180)
        time.sleep(2)
        playlist = harness.fetch_path(cluster.list_hosts()[0], "/live/final/source/playlist.m3u8")
        paths = [f"/live/final/source/{uri}" for uri in harness.list_uris(playlist.text)]
        if len(paths) != 3:
            raise harness.SetupError(f"paths={paths}, expected 3 segments")
        replicas = cluster.show_channel("final")["replicas"]
        hosts = cluster.recover_channel("final", replicas[1:] if is_control else replicas[:2])
        requests = [(host, path) for host in hosts for path in paths]
        status_counts = Counter()
        with ThreadPoolExecutor(len(requests)) as pool:
            for delay_s in (3, 25, 25):
                time.sleep(delay_s)
                responses = list(pool.map(lambda request: harness.fetch_path(*request), requests))
                status_counts.update(response.status for response in responses)
                print(dict(status_counts), {r.text[:75] for r in responses if r.status != 200})
        return (
            set(status_counts) == {200},
            "200 for every segment of the survivor at every node",
            f"status counts {dict(status_counts)} in the minute after the recovery",
        )


harness.run_test(check_promise)
