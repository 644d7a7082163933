#!/usr/bin/python3
"""VID-6: `vmesh publish` stops without closing while its audio lags, and its session times out.

The last segment's audio must reach the end of its video. --control kills the client, which closes.
"""

import os
import signal
import subprocess
import time

import harness

AUDIO_PID, AUDIO_END_TIME, VIDEO_END_TIME = 257, 4.8, 5.7
MAX_HOLE_SECONDS = 0.25


def check_tracks(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), 6)
    key = cluster.create_channel("tail")
    command = [cluster.program, "publish", "tail", "--dir", cluster.mesh_directory, "--input", "-"]
    environment = {**os.environ, "VMESH_STREAM_KEY": key}
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, env=environment) as publisher:
        try:
            start_time = time.monotonic()
            for send_time, packet in harness.read_ts_packets(path):
                is_audio = harness.get_pid(packet) == AUDIO_PID
                if send_time <= (AUDIO_END_TIME if is_audio else VIDEO_END_TIME):
                    time.sleep(max(0, start_time + send_time - time.monotonic()))
                    publisher.stdin.write(packet)
            time.sleep(2)
            publisher.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
            harness.wait_until(lambda: cluster.show_channel("tail").get("last_end"), "last_end", 60)
        finally:
            publisher.kill()
    time.sleep(3)
    segments = harness.fetch_segments("tail", "source")
    video_end_time = max(sample.time for segment in segments for sample in segment.video)
    audio_end_time = max(sample.time for segment in segments for sample in segment.audio)
    hole_seconds = video_end_time - audio_end_time
    message = f"expected no hole over {MAX_HOLE_SECONDS} s, got {hole_seconds:.2f} s"
    return hole_seconds <= MAX_HOLE_SECONDS, message


harness.run_test(check_tracks)
