#!/usr/bin/python3
"""K9, CLI-5: a node that answers `unknown_channel` after a deletion must serve no segment of it.

The segment is requested repeatedly during the deletion. The control requests it only afterwards.
"""

import contextlib
import http.client
import itertools

import harness


def fetch_deleted_segment(cluster, channel, is_control):
    """Return the status of segment 0 directly after the node's first `unknown_channel`."""
    host, prefix = cluster.list_hosts()[0], f"/live/{channel}/source"
    cluster.publish_frames(channel, cluster.create_channel(channel), 70)
    harness.wait_until(lambda: harness.fetch_path(host, f"{prefix}/1.seg").status == 200, 30,
                       "segment 1 is served")
    unused_sequences = itertools.count(1000)  # No cache has a response for these.
    # One connection keeps all requests on one server thread.
    with contextlib.closing(http.client.HTTPConnection(host, 8080, timeout=30)) as connection:
        def fetch_segment(sequence):
            connection.request("GET", f"{prefix}/{sequence}.seg")
            response = connection.getresponse()
            return harness.Response(response.status, response.read())

        def is_deleted():
            if not is_control:
                fetch_segment(0)
            return fetch_segment(next(unused_sequences)).code == "unknown_channel"

        cluster.start_command("channel", "delete", channel)
        harness.wait_until(is_deleted, 60, "the node answers unknown_channel")
        return fetch_segment(0).status


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1") as cluster:
        statuses = [fetch_deleted_segment(cluster, name, is_control) for name in ("one", "two")]
        return 200 not in statuses, "404 for both deleted channels' segments", statuses


harness.run_test(check_promise)
