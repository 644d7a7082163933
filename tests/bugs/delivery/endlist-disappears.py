#!/usr/bin/python3
"""P8, PLAY-10: a reload with _HLS_msn of the last segment seen never loses EXT-X-ENDLIST."""

import http.client
import time

import harness

PATH = "/live/final/720p/playlist.m3u8"


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 60)
        time.sleep(1)
        connection = http.client.HTTPConnection(cluster.list_hosts()[0], 8080, timeout=10)

        def has_end_tag(query=""):
            connection.request("GET", PATH + query)
            response = connection.getresponse()
            if response.status != 200:
                raise harness.SetupError(f"status={response.status}, expected 200")
            return b"#EXT-X-ENDLIST" in response.read()

        command = cluster.start_command("channel", "end", "final")
        if is_control:  # No request precedes the end.
            command.wait(30)
        harness.wait_until(has_end_tag, 20, "the playlist has EXT-X-ENDLIST")
        regression_count = 0
        for _ in range(20):
            regression_count += not has_end_tag("?_HLS_msn=0")
            time.sleep(0.1)
        return (
            regression_count == 0,
            "EXT-X-ENDLIST in every reload after the first with it",
            f"{regression_count} of 20 later reloads without it",
        )


harness.run_test(check_promise)
