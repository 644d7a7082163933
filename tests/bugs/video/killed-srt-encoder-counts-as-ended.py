#!/usr/bin/python3
"""OBS-3: `last_end` must say broadcaster_gone for a killed SRT encoder with a latency of 6 s.

--control uses a latency of 2 s.
"""

import subprocess
import time

import harness


def check_cause(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), 3)
    stream_id = f"#!::r=final,m=publish,s={cluster.create_channel('final')}"
    latency_us = 2_000_000 if is_control else 6_000_000
    url = f"srt://{harness.HOST}:9000?connect_timeout=10000&latency={latency_us}"
    command = ["ffmpeg", "-v", "error", "-re", "-stream_loop", "20", "-i", path, "-c", "copy",
               "-f", "mpegts", f"{url}&streamid={stream_id}"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as encoder:
        time.sleep(10)
        if encoder.poll() is not None:
            raise RuntimeError(f"ffmpeg exited with status={encoder.returncode}")
        encoder.kill()
    end = harness.wait_until(lambda: cluster.show_channel("final").get("last_end"), "last_end", 40)
    return end["cause"] == "broadcaster_gone", f"expected broadcaster_gone, got {end['cause']}"


harness.run_test(check_cause)
