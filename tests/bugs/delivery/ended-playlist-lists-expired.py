#!/usr/bin/python3
"""P3, PLAY-9: a live playlist lists no expired segment, also after its broadcast has ended."""

import time

import harness

RETENTION_S = 10


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final", "--retention", f"{RETENTION_S}s")
        host = cluster.list_hosts()[0]
        for _ in range(1 if is_control else 2):
            cluster.publish_frames("final", key, 180)
            cluster.run_command("channel", "end", "final")
        time.sleep(RETENTION_S + 35)
        playlist = harness.fetch_path(host, "/live/final/720p/playlist.m3u8")
        statuses = {
            uri: harness.fetch_path(host, f"/live/final/720p/{uri}").status
            for uri in harness.list_uris(playlist.text)
        }
        return (
            set(statuses.values()) <= {200},
            "200 for each listed segment, or no playlist",
            f"playlist {harness.describe_playlist(playlist)}, segments {statuses}",
        )


harness.run_test(check_promise)
