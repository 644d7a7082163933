#!/usr/bin/python3
"""VID-6: `vmesh publish` is killed while its audio lags, and a new session follows the timeout.

--control ends the same input normally.
"""

import os
import subprocess
import time

import harness

AUDIO_PID, AUDIO_END_TIME, VIDEO_END_TIME = 257, 3.9, 4.5


def check_tracks(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), 5)
    key = cluster.create_channel("tail", "--low-latency")
    command = [cluster.program, "publish", "tail", "--dir", cluster.mesh_directory, "--input"]
    environment = {**os.environ, "VMESH_STREAM_KEY": key}
    with subprocess.Popen(
        [*command, "-"], stdin=subprocess.PIPE, bufsize=0, env=environment
    ) as publisher:
        start_time = time.monotonic()
        for send_time, packet in harness.read_ts_packets(path):
            is_audio = harness.get_pid(packet) == AUDIO_PID
            if send_time <= (AUDIO_END_TIME if is_audio else VIDEO_END_TIME):
                time.sleep(max(0, start_time + send_time - time.monotonic()))
                publisher.stdin.write(packet)
        time.sleep(2)
        if not is_control:
            publisher.kill()
    time.sleep(13)
    harness.run_command([*command, path], env=environment, timeout=40)
    time.sleep(3)
    sequences = {
        rendition: [
            item.sequence for item in harness.fetch_segments("tail", rendition) if not item.audio
        ]
        for rendition in harness.RENDITIONS
    }
    return not any(sequences.values()), f"expected audio in every segment, got none in {sequences}"


harness.run_test(check_tracks)
