#!/usr/bin/python3
"""ING-11: `vmesh publish --input` reads a local HLS playlist, as in 0.3.0, or names the limit.

A refusal holds if it says that a playlist is unsupported. --control publishes the same media as one
MPEG-TS file.
"""

import os
import subprocess

import harness

FRAME_COUNT = 120


def check_promise(cluster, is_control):
    name, options = ("clip.ts", []) if is_control else ("clip.m3u8", ["-hls_playlist_type", "vod"])
    path = harness.create_clip(cluster.get_path(name), FRAME_COUNT / 30, options)
    result = subprocess.run(
        [cluster.program, "publish", "final", "--input", path, "--dir", cluster.mesh_directory],
        env={**os.environ, "VMESH_STREAM_KEY": cluster.create_channel("final")},
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    if result.returncode == 0:
        return harness.check_frame_numbers("final", FRAME_COUNT)
    message = result.stderr.strip()
    return "playlist" in message, f"expected a broadcast or an accurate refusal, got {message}"


harness.run_test(check_promise, cabinet_count=3)
