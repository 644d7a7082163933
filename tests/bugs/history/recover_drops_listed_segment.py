#!/usr/bin/python3
"""OPS-19: `channel recover` must keep a listed segment that the survivor has synced in its log.

One replica is lost. The other two lose power just after segment 3 is listed, and one of those never
returns. The survivor's disk is limited to 10 IOPS, which widens the interval between the listing
and the segment's file. In the control they lose power 5 s after the listing.
"""

import time

import harness
from harness import Cluster, Publisher, fetch, fetch_playlist, wait_until


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 5, 1) as cluster:
        key = cluster.create_channel("match")
        replica_ids = cluster.get_channel("match")["replicas"]
        second_lost, first_lost, survivor = map(cluster.get_process, sorted(replica_ids))
        Publisher("match", key, [second_lost, survivor], 240, send_end=False)
        time.sleep(2)
        cluster.kill_processes([first_lost])
        cluster.request_admin(survivor, "POST", "/v1/faults", {"disk": {"iops": 10}})
        path = "match/source/3.seg"
        reload_path = "match/source/playlist.m3u8?_HLS_msn=3"
        wait_until(lambda: fetch_playlist(second_lost, reload_path), 30, path)
        time.sleep(5 * is_control)
        cluster.kill_processes([survivor, second_lost])
        cluster.erase_evidence([survivor])
        cluster.start_processes([survivor])
        time.sleep(6)
        wait_until(
            lambda: cluster.run_command("channel", "recover", "match", check=False) is not None,
            60,
            "channel recover",
        )
        wait_until(lambda: fetch(survivor, "match/source/1.seg")[0] == 200, 20, "segment 1")
        deadline = time.monotonic() + 15
        while (response := fetch(survivor, path))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        return response[0] == 200, f"200 for {path}", harness.describe_response(*response)


harness.run_script(check_promise)
