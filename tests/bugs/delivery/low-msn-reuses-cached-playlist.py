#!/usr/bin/python3
"""P8, P27: a reload below the last part seen does not go backwards, although it is cached.

The control sends a plain reload.
"""

import contextlib
import http.client
import re
import time

import harness

PATH = "/live/final/source/playlist.m3u8"


def find_last_part(text):
    parts = re.findall(r'#EXT-X-PART:.*URI="(\d+)\.(\d+)\.', text)
    return max(((int(sequence), int(index)) for sequence, index in parts), default=None)


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1") as cluster:
        cluster.start_publisher("final", cluster.create_channel("final", "--low-latency"))
        host, other_host, _ = cluster.list_hosts()
        harness.wait_until(lambda: find_last_part(harness.fetch_path(host, PATH).text), 30,
                           "a part is listed")
        # One connection keeps all requests on one server thread.
        with contextlib.closing(http.client.HTTPConnection(host, 8080, timeout=30)) as connection:
            def fetch_last_part(query):
                connection.request("GET", PATH + query)
                return find_last_part(connection.getresponse().read().decode())

            for _ in range(10):
                sequence, index = fetch_last_part("") or (0, 0)
                time.sleep(0.5)
                seen = find_last_part(harness.fetch_path(other_host, PATH).text)
                part = fetch_last_part(
                    "" if is_control else f"?_HLS_msn={sequence}&_HLS_part={index}")
                if seen and part and part < seen:
                    return False, f"at least part {seen}", part
        return True, "no earlier part", "none"


harness.run_test(check_promise)
