#!/usr/bin/python3
"""A valid playlist request must not receive the response to another viewer's invalid request.

One client repeats `_HLS_msn=N`, where the 8 bytes of N spell "r1000000". Another requests
`rewind=1&from=1000000`. With --control, N is greater by 1.
"""

import collections
import http.client
import threading
import time

import harness

PLAYLIST_PATH = "/live/final/source/playlist.m3u8"


def count_statuses(node, path, deadline, statuses, bodies):
    connection = http.client.HTTPConnection(node["host"], node["http_port"], timeout=10)
    while time.monotonic() < deadline:
        connection.request("GET", path)
        response = connection.getresponse()
        bodies[response.status] = response.read()
        statuses[response.status] += 1


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory, node_options=["http_threads=1"]) as cluster:
        node = cluster.list_processes()[0]
        stream_key = cluster.create_channel("final", "--ladder", "low:100000:200")
        cluster.start_publisher("final", stream_key, "--bitrate", "200000", "--duration", "60s")
        valid_path = PLAYLIST_PATH + "?rewind=1&from=1000000"
        harness.wait_until(
            lambda: b".seg" in harness.send_request(node["host"], node["http_port"], valid_path)[2],
            20,
            "a listed segment",
        )
        sequence = int.from_bytes(b"r1000000", "little") + is_control
        deadline = time.monotonic() + 8
        thread = threading.Thread(
            target=count_statuses,
            args=(
                node,
                f"{PLAYLIST_PATH}?_HLS_msn={sequence}",
                deadline,
                collections.Counter(),
                {},
            ),
        )
        thread.start()
        time.sleep(0.5)
        statuses, bodies = collections.Counter(), {}
        count_statuses(node, valid_path, deadline, statuses, bodies)
        thread.join()
    return set(statuses) == {200}, "only status 200", f"{dict(statuses)} {bodies.get(400, '')}"


harness.run_main(run_test)
