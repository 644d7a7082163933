#!/usr/bin/python3
"""REW-1: a rewind join leads to the retained segments after a merge off air.

The publisher has stopped, and nobody has run `channel end`. The control runs it before the merge.
"""

import time

import harness

OPTIONS = ("--cabinet-sizes", "1,1,1", "--controller-option", "merge_timeout=2s")


def count_rewind_segments(host):
    join = harness.fetch_path(host, "/live/final/index.m3u8?rewind=1&relative=1")
    playlists = {
        uri.split("/")[0]: harness.fetch_path(host, f"/live/final/{uri}")
        for uri in harness.list_uris(join.text)
    }
    return {name: len(harness.list_uris(playlist.text)) for name, playlist in playlists.items()}


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, *OPTIONS) as cluster:
        cluster.publish_frames("final", cluster.create_channel("final"), 240)
        if is_control:
            cluster.run_command("channel", "end", "final")
        lost_id, restarted_id, intact_id = cluster.show_channel("final")["replicas"]
        host = cluster.list_processes()[intact_id]["host"]
        harness.wait_until(
            lambda: list(count_rewind_segments(host).values()) == [4] * 3, 20, "4 listed segments"
        )
        cluster.run_command("fault", "kill", "--node", lost_id)
        cluster.run_command("fault", "power-loss", "--node", restarted_id, "--for", "1s")
        path = "/live/final/360p.{}/playlist.m3u8".format(1002 if is_control else 1001)
        harness.wait_until(lambda: harness.fetch_path(host, path).status == 200, 60, "the merge")
        time.sleep(3)
        if harness.fetch_path(host, "/live/final/source/0.seg").status != 200:
            raise harness.SetupError("segment 0 is not retained")
        counts = harness.wait_until(lambda: count_rewind_segments(host), 20, "a join")
        return list(counts.values()) == [4] * 3, "3 variants with 4 segments each", counts


harness.run_test(check_promise)
