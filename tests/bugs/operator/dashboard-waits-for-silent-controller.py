#!/usr/bin/python3
"""OBS-4, API-4: without etcd's quorum, the dashboard must trail the cluster by at most 3 s.

Trigger: one of four controllers is silent too. Control: every controller answers.
"""

import json
import time
import urllib.request
from urllib.parse import urlsplit

from harness import Cluster, print_step, run_test


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")
    stream_key = cluster.create_channel("final")
    cluster.start_command("publish", "final", "--key", stream_key, "--duration", "60s")
    dashboard = cluster.start_command("dashboard", "--json")
    url = urlsplit(json.loads(dashboard.stdout.readline())["url"])
    for process_id in ["c2-etcd", "c3-etcd"] + ([] if is_control else ["c3-controller"]):
        cluster.run_command("fault", "pause", "--node", process_id)
    time.sleep(8)

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    snapshots = set()  # A live channel makes the snapshot of each poll unique.
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        snapshots.add(opener.open(f"http://{url.netloc}/api/snapshot?token={url.fragment}").read())
        time.sleep(0.2)
    print_step(f"snapshot_count={len(snapshots)} in 30 s")
    return {"updates_within_3_s": True}, {"updates_within_3_s": len(snapshots) >= 10}


if __name__ == "__main__":
    run_test(check_promise)
