#!/usr/bin/python3
"""P21, SRT-1: a caller at a paused node closes, and the encoder connects to another node.

The first node then resumes. --control pauses nothing.
"""

import concurrent.futures
import time

import harness

NODE_ID, NODE_HOST = "c2-n1", "127.77.2.1"


def check_publisher(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), 8)
    key = cluster.create_channel("final")
    url = f"srt://{NODE_HOST}:9000?connect_timeout=10000&streamid=#!::r=final,m=publish,s={key}"
    command = ["ffmpeg", "-v", "error", "-re", "-i", path, "-t", "1", "-c", "copy"]
    command += ["-f", "mpegts", url]
    harness.run_command(command, timeout=30)  # Starts the gateway, which the pause leaves running.
    if not is_control:
        cluster.run_vmesh("fault", "pause", "--node", NODE_ID)
    harness.run_command(command, timeout=30)
    tags = harness.read_flv_tags(path)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        result = executor.submit(harness.publish_rtmp, "final", key, tags, "127.77.1.1")
        time.sleep(3)
        cluster.run_vmesh("fault", "heal")
        error = result.result()
    return error is None, f"expected no error for the later publisher, got error={error}"


harness.run_test(check_publisher)
