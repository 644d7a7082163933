#!/usr/bin/python3
"""After an upgrade from 0.2.0, a rewind playlist must keep the retained segments that it listed.

VMESH_0_2_0_DIRECTORY is the build directory of 0.2.0. The control restarts without an upgrade.
"""

import os
import re
import time
from pathlib import Path

from harness import run_reproduction


def list_rewind_sequences(cluster):
    body = cluster.fetch_path("final/360p/playlist.m3u8?rewind=1")[1]
    return [int(number) for number in re.findall(rb"(?m)^(\d+)\.seg", body)]


def reproduce(cluster, is_control):
    program = cluster.vmesh
    if not is_control:
        cluster.vmesh = str(Path(os.environ["VMESH_0_2_0_DIRECTORY"], "vmesh").resolve())
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 600)
    time.sleep(2)
    cluster.run_command("cluster", "down")
    cluster.vmesh = program
    cluster.run_command("cluster", "up")
    time.sleep(3)
    before = list_rewind_sequences(cluster)
    cluster.publish_frames("final", key, 120)
    time.sleep(2)
    after = list_rewind_sequences(cluster)
    retained = [
        number for number in range(12) if cluster.fetch_path(f"final/360p/{number}.seg")[0] == 200
    ]
    return after == retained, f"the retained segments {retained}", f"{before}, and then {after}"


run_reproduction(reproduce)
