#!/usr/bin/python3
"""The page must play a broadcast of two segments while the channel is off air.

With --control, the broadcast has four segments.
"""

import os
import subprocess
import time

import harness

OFF_AIR_DURATION_S = 15


def check_pictures(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.mp4"), 8 if is_control else 3)
    key = cluster.create_channel("final")
    arguments = ["publish", "final", "--input", path, "--dir", cluster.mesh_directory]
    with harness.open_player("final", cluster.directory) as driver:
        subprocess.run(
            [cluster.program, *arguments],
            env={**os.environ, "VMESH_STREAM_KEY": key},
            stdout=subprocess.DEVNULL,
            check=True,
        )
        time.sleep(OFF_AIR_DURATION_S)
        frame_count = driver.execute_script("return shownFrames.length")
    return frame_count > 1, f"expected playback, got frame_count={frame_count}"


harness.run_test(check_pictures, cabinet_count=3)
