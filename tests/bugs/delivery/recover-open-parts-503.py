#!/usr/bin/python3
"""B2, P27, OPS-19: after `channel recover` on air, the parts that the survivor listed are served.

The parts belong to the unfinished segment. The control takes those of the last finished one.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import harness

PREFIX = "/live/final/source/"


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1,1,1") as cluster:
        key = cluster.create_channel("final", "--low-latency")
        replicas = cluster.show_channel("final")["replicas"]
        host = cluster.list_processes()[replicas[2]]["host"]
        publisher = cluster.start_publisher("final", key)
        path = PREFIX + "playlist.m3u8?_HLS_msn=2&_HLS_part=1"
        harness.wait_until(lambda: harness.fetch_path(host, path).status == 200, 30, "part 2.1")
        publisher.kill()
        playlist = harness.fetch_path(host, path).text
        sequence = harness.list_sequences(playlist)[-1] + (0 if is_control else 1)
        uris = re.findall(rf'#EXT-X-PART:.*URI="({sequence}\.[^"]+)"', playlist)

        def fetch_part(uri):
            return harness.fetch_path(host, PREFIX + uri)

        if {fetch_part(uri).status for uri in uris} != {200}:
            raise harness.SetupError(f"uris={uris} are not served before the fault")
        cluster.recover_channel("final", replicas[:2])
        time.sleep(15)  # Exceeds session_timeout.
        with ThreadPoolExecutor(len(uris)) as pool:
            results = [(response.status, response.code) for response in pool.map(fetch_part, uris)]
        return set(results) == {(200, "")}, f"200 for {uris}", results


harness.run_test(check_promise)
