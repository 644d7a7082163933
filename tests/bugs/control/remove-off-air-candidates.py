#!/usr/bin/python3
"""OPS-15: `node remove` of a cluster's three original nodes returns, also with an off-air channel.

--control keeps the channel on air during the removal.
"""

import time

from harness import Publisher, log, publish_session, require_value, run_test

OLD_NODE_IDS = ["c1-n1", "c2-n1", "c3-n1"]
REMOVAL_TIMEOUT_S = 75


def check_removal(cluster, is_control):
    cluster.start_processes("--cabinets", "3", "--nodes-per-cabinet", "1")
    stream_key = cluster.create_channel("final")
    publish_session(cluster, "final", stream_key)
    for cabinet in ("c1", "c2", "c3"):
        result = cluster.run_command("cluster", "add", "--cabinet", cabinet)
        require_value(result.returncode == 0, f"cluster add failed: {result.stderr}")
    if is_control:
        Publisher("final", stream_key, [cluster.get_host("c1-n2")], 120).start()
    time.sleep(8)  # The last reports of the first session's primaries expire.
    start_time = time.monotonic()
    result = cluster.run_command(
        "node", "remove", *OLD_NODE_IDS, "--timeout", f"{REMOVAL_TIMEOUT_S}s"
    )
    elapsed_s = time.monotonic() - start_time
    channel = cluster.get_channels()["final"]
    log(f"replicas={channel['replicas']}, retiring_replicas={channel['retiring_replicas']}")
    for rendition in channel["renditions"]:
        log(f"rendition={rendition['name']}, candidates={rendition['candidates']}")
    return (
        result.returncode == 0,
        "node remove exits 0 once the segments have moved",
        f"exit {result.returncode} after {elapsed_s:.0f} s: "
        f"{(result.stdout + result.stderr).strip()}",
    )


run_test(check_removal)
