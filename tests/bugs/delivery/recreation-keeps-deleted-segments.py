#!/usr/bin/python3
"""CLI-5: `channel delete` removes the segments, also at a replica that was down at the time.

The name is created again before the replica returns. The control omits the creation.
"""

import time
from pathlib import Path

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        cluster.publish_frames("final", cluster.create_channel("final", "--retention", "24h"), 180)
        node_id = cluster.show_channel("final")["replicas"][0]
        directory = Path(cluster.list_processes()[node_id]["data_directory"], "segments")
        harness.wait_until(lambda: len(list(directory.iterdir())) == 9, 20, "9 segment files")
        cluster.run_command("fault", "kill", "--node", node_id)
        time.sleep(8)  # Exceeds node_timeout.
        cluster.run_command("channel", "delete", "final")
        if not is_control:
            cluster.create_channel("final")
        cluster.run_command("fault", "heal")
        deadline = time.monotonic() + 40
        while (paths := list(directory.iterdir())) and time.monotonic() < deadline:
            time.sleep(0.5)
        return not paths, f"no segment file at {node_id} after 40 s", f"{len(paths)} files"


harness.run_test(check_promise)
