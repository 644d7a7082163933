#!/usr/bin/python3
"""PLAY-10, REW-1: an ended broadcast's playlists work while its segments are retained."""

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final", "--retention", "86400s")
        host = cluster.list_hosts()[0]
        for _ in range(5 if is_control else 6):
            cluster.publish_frames("final", key, 60)
            cluster.run_command("channel", "end", "final")
        if harness.fetch_path(host, "/live/final/720p/0.seg").status != 200:
            raise harness.SetupError("the first broadcast's segment is not retained")
        playlists = [
            harness.fetch_path(host, f"/live/final/720p/playlist.m3u8{query}")
            for query in ("", "?rewind=1")
        ]
        return (
            all("#EXT-X-ENDLIST" in playlist.text for playlist in playlists),
            "the first broadcast's live and rewind playlists, with ENDLIST",
            ", ".join(map(harness.describe_playlist, playlists)),
        )


harness.run_test(check_promise)
