#!/usr/bin/python3
"""K28, LIM-2: the 30 s timeout for a stalled response must not close a viewer that keeps reading.

The viewer reads at 16 kbit/s for 38 s, and then at full speed. The control reads at 128 kbit/s.
"""

import contextlib
import http.client
import subprocess
import time

import harness

PATH = "/live/final/source/0.seg"


def check_promise(build_directory, is_control):
    # With the MTU of loopback, TCP would open its window in steps of 64 KiB.
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1") as cluster:
        host = cluster.list_hosts()[0]
        cluster.publish_frames("final", cluster.create_channel("final"), 60, "--bitrate", "6000000")
        harness.wait_until(lambda: harness.fetch_path(host, PATH).status == 200, 30, "segment 0")
        with contextlib.closing(http.client.HTTPConnection(host, 8080, timeout=30)) as connection:
            connection.request("GET", PATH)
            response = connection.getresponse()
            expected_count, byte_count = response.length, 0
            deadline = time.monotonic() + 38
            with contextlib.suppress(OSError):
                while data := response.read(1600 if is_control else 200):
                    byte_count += len(data)
                    if time.monotonic() < deadline:
                        time.sleep(0.1)
        return byte_count == expected_count, f"{expected_count} bytes", byte_count


harness.run_test(check_promise)
