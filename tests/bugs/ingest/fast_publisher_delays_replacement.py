#!/usr/bin/python3
"""RTMP-1: a new connection must replace a connected publisher that sends at 2.5 times real time.

That is an encoder without -re. In the control, it sends in real time.
"""

import subprocess
import time

from harness import run_reproduction, wait_until

MAX_DELAY_S = 15


def reproduce(cluster, is_control):
    path = cluster.create_clip("clip.flv", 20)
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]

    def start_publisher(node, rate):
        url = f"rtmp://{node['host']}:{node['rtmp_port']}/live/final?key={key}"
        source = ["-readrate", rate, "-stream_loop", "-1", "-i", path]
        command = ["ffmpeg", "-nostdin", *source, "-c", "copy", "-f", "flv", url]
        return cluster.start_process(command, stderr=subprocess.DEVNULL)

    def is_replaced():
        return (cluster.get_channel("final").get("last_refusal") or {}).get("code") == "fenced"

    first_publisher = start_publisher(cluster.nodes[0], 1 if is_control else 2.5)
    wait_until(lambda: cluster.get_last_sequence("final") >= 1, 30, "two segments")
    if first_publisher.poll() is not None:
        raise RuntimeError("the first publisher exited before the second one started")
    start_time = time.monotonic()
    start_publisher(cluster.nodes[1], 1)
    while not is_replaced() and time.monotonic() - start_time < 95:
        time.sleep(0.5)
    delay_s = time.monotonic() - start_time
    got = f"{'a replacement' if is_replaced() else 'none'} after {delay_s:.1f} s"
    return delay_s <= MAX_DELAY_S, f"a replacement within {MAX_DELAY_S} s", got


run_reproduction(reproduce)
