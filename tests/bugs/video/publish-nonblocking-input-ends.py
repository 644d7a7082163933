#!/usr/bin/python3
"""ING-8, ING-11: `vmesh publish --input -` reads a live feed from a pipe with O_NONBLOCK.

--control uses a blocking pipe.
"""

import os
import select
import subprocess
import time

import harness


def check_pictures(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.flv"), 10)
    key = cluster.create_channel("pipe")
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, is_control)
    command = ["ffmpeg", "-v", "quiet", "-re", "-i", clip, "-c", "copy", "-f", "flv", "-"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=write_descriptor), \
            open(read_descriptor, "rb") as pipe:
        os.close(write_descriptor)
        select.select([pipe], [], [], 20)
        time.sleep(1)
        result = subprocess.run([cluster.program, "publish", "pipe", "--key", key, "--input", "-",
                                 "--dir", cluster.mesh_directory],
                                stdin=pipe, capture_output=True, text=True, timeout=60)
    holds, summary = harness.check_frame_numbers("pipe", 300)
    return holds, f"{summary}; publish had status={result.returncode}, stderr={result.stderr!r}"


harness.run_test(check_pictures)
