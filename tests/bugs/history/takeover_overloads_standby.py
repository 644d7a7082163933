#!/usr/bin/python3
"""A takeover must not overload its node while another standby has CPU time (P17).

The first standby of a rendition that needs 0.72 cores shares its one core with a busy process. The
primary is then killed. The control has no busy process.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import Cluster, Publisher, wait_until


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1) as cluster, contextlib.ExitStack() as stack:
        key = cluster.create_channel("match", ladder="360p:40000:24000")
        Publisher("match", key, cluster.nodes, 9000)

        def get_rendition():
            channel = wait_until(lambda: cluster.get_channel("match"), 30, "channel show")
            return channel["renditions"]["360p"]

        time.sleep(6)
        primary_id = wait_until(lambda: get_rendition()["primary"], 30, "a primary")
        before = get_rendition()
        channels = wait_until(cluster.list_channels, 30, "channel list")
        candidate_ids = channels[0]["renditions"][-1]["candidates"]
        standby_id = next(node_id for node_id in candidate_ids if node_id != primary_id)
        core = max(os.sched_getaffinity(0))
        for path in Path(f"/proc/{cluster.get_process(standby_id)['pid']}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), {core})
        if not is_control:
            command = ["taskset", "-c", str(core), "timeout", "15", "sha256sum", "/dev/zero"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        time.sleep(2)
        cluster.kill_processes([cluster.get_process(primary_id)], signal.SIGKILL)
        time.sleep(10)
        move_count = get_rendition()["epoch"] - before["epoch"]
        return move_count <= 1, "one move", f"{move_count} moves"


harness.run_script(check_promise)
