#!/usr/bin/python3
"""ING-11: `vmesh publish --input <(COMMAND)` reads the pipe that the shell names /dev/fd/N.

--control passes the same bytes through a named pipe.
"""

import os
import subprocess

import harness

FRAME_COUNT = 120


def check_promise(cluster, is_control):
    clip_path = harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / 30)
    environment = {**os.environ, "VMESH_STREAM_KEY": cluster.create_channel("final")}
    publish_command = '"$0" publish final --dir "$1" --input'
    if is_control:
        script = f'mkfifo input.fifo; cat "$2" > input.fifo & {publish_command} input.fifo'
    else:
        script = f'{publish_command} <(cat "$2")'
    result = subprocess.run(
        ["bash", "-c", script, cluster.program, cluster.mesh_directory, clip_path],
        cwd=cluster.directory,
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=60,
    )
    if result.returncode != 0:
        return False, f"expected exit status 0, got {result.returncode}: {result.stderr.strip()}"
    return harness.check_frame_numbers("final", FRAME_COUNT)


harness.run_test(check_promise, cabinet_count=3)
