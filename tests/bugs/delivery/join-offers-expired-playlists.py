#!/usr/bin/python3
"""PLAY-4, PLAY-7: a join offers no playlist that answers 410 playlist_expired ("join again").

An ended channel has a merge, and its retention passes. The control restarts the replica without
a power loss, which needs no merge.
"""

import time

import harness

OPTIONS = ("--cabinet-sizes", "1,1,1", "--controller-option", "merge_timeout=2s")


def describe_variants(host):
    join = harness.fetch_path(host, "/live/final/index.m3u8?relative=1")
    return {
        uri.split("/")[0]: harness.describe_playlist(harness.fetch_path(host, f"/live/final/{uri}"))
        for uri in harness.list_uris(join.text)
    }


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, *OPTIONS) as cluster:
        cluster.publish_frames("final", cluster.create_channel("final", "--retention", "20s"), 120)
        cluster.run_command("channel", "end", "final")
        lost_id, restarted_id, intact_id = cluster.show_channel("final")["replicas"]
        host = cluster.list_processes()[intact_id]["host"]
        cluster.run_command("fault", "kill", "--node", lost_id)
        action = "kill" if is_control else "power-loss"
        cluster.run_command("fault", action, "--node", restarted_id, "--for", "1s")
        time.sleep(50)  # node_timeout, merge_timeout, the retention and its margin.
        describe_variants(host)  # A viewer that gets 410 joins again.
        time.sleep(2)
        variants = harness.wait_until(lambda: describe_variants(host), 20, "a join")
        holds = not any(text.startswith("410") for text in variants.values())
        return holds, "no 410 for a playlist of a new join", variants


harness.run_test(check_promise)
