#!/usr/bin/python3
"""P8: a reload with an _HLS_msn below the last segment seen does not go backwards.

The node that answers has missed the later segments. The control sends a plain reload.
"""

import subprocess

import harness

PATH = "/live/final/720p/playlist.m3u8"


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1,1") as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 60)
        current_host, *_, stale_host = cluster.list_hosts()

        def count_segments(host, query=""):
            response = harness.fetch_path(host, PATH + query)
            return len(harness.list_uris(response.text)) if response.status == 200 else None

        harness.wait_until(lambda: count_segments(stale_host) == 1, 20, "the first segment")
        rule = f"ip daddr {stale_host} ip saddr != {stale_host} meta l4proto udp drop"
        chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
        subprocess.run(["nft", f"table ip stale {{ {chain}; }}"], check=True)
        cluster.publish_frames("final", key, 60)
        harness.wait_until(lambda: count_segments(current_host) == 2, 20, "the second segment")
        count = count_segments(stale_host, "" if is_control else "?_HLS_msn=0")
        return count in (None, 2), "2 segments, or an error", f"segment_count={count}"


harness.run_test(check_promise)
