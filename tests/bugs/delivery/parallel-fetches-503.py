#!/usr/bin/python3
"""P3, P15: an otherwise idle cluster serves listed segments that a client requests together.

The control requests the same segments three at a time.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 32 * 60, "--bitrate", "24000000")
        replicas = cluster.show_channel("final")["replicas"]
        host = next(
            node["host"]
            for node_id, node in cluster.list_processes().items()
            if node_id not in replicas
        )
        time.sleep(1)
        playlist = harness.fetch_path(host, "/live/final/source/playlist.m3u8?rewind=1")
        paths = [f"/live/final/source/{uri}" for uri in harness.list_uris(playlist.text)]
        if len(paths) != 32:
            raise harness.SetupError(f"the playlist lists {len(paths)} segments, expected 32")
        start_time = time.monotonic()
        with ThreadPoolExecutor(3 if is_control else len(paths)) as pool:
            responses = list(pool.map(lambda path: harness.fetch_path(host, path), paths))
        counts = Counter(f"{response.status} {response.code}".strip() for response in responses)
        return (
            set(counts) == {"200"},
            "200 for all 32 segments",
            f"{dict(counts)} in {time.monotonic() - start_time:.1f} s",
        )


harness.run_test(check_promise)
