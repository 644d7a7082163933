#!/usr/bin/python3
"""RTMP-1, P26: a new connection must not cost a closed one the data in its send buffer.

In each channel, ffmpeg sends 24 s at 3 Mbit/s without -re, and exits with status 0. A second one
then sends 2 s. In the control, the second one starts after the first session's end.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import run_reproduction, wait_until

CHANNEL_COUNT = 10
FRAME_COUNTS = (720, 60)
ENCODING = "-b:v 3M -minrate 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr".split()


def reproduce(cluster, is_control):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    path = cluster.create_clip("clip.flv", 24, options=ENCODING)
    cluster.start(cabinet_count=3)
    keys = [cluster.create_channel(f"final{index}")["stream_key"] for index in range(CHANNEL_COUNT)]
    time.sleep(2)

    def count_saved_pictures(index):
        name, node = f"final{index}", cluster.nodes[index % len(cluster.nodes)]
        url = f"rtmp://{node['host']}:{node['rtmp_port']}/live/{name}?key={keys[index]}"
        for frame_count in FRAME_COUNTS:
            output = ["-frames:v", str(frame_count), "-c", "copy", "-f", "flv", url]
            subprocess.run(["ffmpeg", "-nostdin", "-v", "error", "-i", path, *output],
                           check=True, timeout=60)
            if is_control:
                wait_until(lambda: cluster.get_channel(name).get("last_end"), 40, "last_end")
        wait_until(lambda: cluster.get_last_sequence(name) >= 12, 15)
        return len(cluster.fetch_samples(name)[0])

    with ThreadPoolExecutor(CHANNEL_COUNT) as pool:
        counts = list(pool.map(count_saved_pictures, range(CHANNEL_COUNT)))
    expected_count = sum(FRAME_COUNTS)
    return set(counts) == {expected_count}, f"{expected_count} pictures in each channel", counts


run_reproduction(reproduce)
