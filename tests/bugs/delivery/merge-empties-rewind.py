#!/usr/bin/python3
"""REW-1, PLAY-10: a rewind join leads to the retained segments, also after a merge off air."""

import time

import harness


def count_rewind_segments(host):
    """Returns the number of segments in each variant of a rewind join."""
    join = harness.fetch_path(host, "/live/final/index.m3u8?rewind=1&relative=1")
    playlists = {
        uri.split("/")[0]: harness.fetch_path(host, f"/live/final/{uri}")
        for uri in harness.list_uris(join.text)
    }
    return {name: len(harness.list_uris(playlist.text)) for name, playlist in playlists.items()}


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 480)
        cluster.run_command("channel", "end", "final")
        time.sleep(3)
        lost_id, restarted_id, intact_id = cluster.show_channel("final")["replicas"]
        host = cluster.list_processes()[intact_id]["host"]
        before = count_rewind_segments(host)
        cluster.run_command("fault", "kill", "--node", lost_id)
        action = "kill" if is_control else "power-loss"  # Only a power loss needs a merge.
        cluster.run_command("fault", action, "--node", restarted_id, "--for", "1s")
        time.sleep(85)  # The merge follows node_timeout and merge_timeout.
        if harness.fetch_path(host, "/live/final/720p/0.seg").status != 200:
            raise harness.SetupError("segment 0 is not retained")
        after = count_rewind_segments(host)
        return sorted(after.values()) == sorted(before.values()), f"segment counts {before}", after


harness.run_test(check_promise)
