#!/usr/bin/python3
"""ING-11: `vmesh publish --input - --duration 5s`, with a pipe that is faster than real time.

--control paces the pipe with ffmpeg's -re.
"""

import subprocess
import time

import harness

TIMEOUT_S = 30


def check_duration(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.mp4"), 10)
    key = cluster.create_channel("pipe")
    command = ["ffmpeg", "-v", "quiet", *(["-re"] if is_control else []), "-stream_loop", "30",
               "-i", clip, "-c", "copy", "-f", "flv", "-"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as source:
        start_time = time.monotonic()
        try:
            harness.run_command([cluster.program, "publish", "pipe", "--key", key, "--input", "-",
                                 "--duration", "5s", "--dir", cluster.mesh_directory],
                                stdin=source.stdout, timeout=TIMEOUT_S)
        except subprocess.TimeoutExpired:
            pass
        finally:
            source.kill()
        elapsed_s = time.monotonic() - start_time
    saved_s = sum(segment.duration for segment in harness.fetch_segments("pipe", "source"))
    return (elapsed_s < TIMEOUT_S, f"expected an end after about 5 s, got {elapsed_s:.1f} s "
            f"(timeout {TIMEOUT_S} s) and {saved_s:.0f} s of saved media")


harness.run_test(check_duration)
