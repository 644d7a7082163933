#!/usr/bin/python3
"""The protocol thread's CPU time for a live channel must not grow with its retained segments.

Short sessions save 18,000 segments, as 2.5 hours of a four-rendition broadcast do.
Trigger: retention is 24 hours. Control: it is 1 s, so they expire.
"""

import json
import random
import socket
import time
from pathlib import Path

from harness import END, ERROR, FRAME, HELLO, READY, Publisher, encode_message, run_script
from harness import require_condition

LADDER = ",".join(f"r{index}:1000:0" for index in range(8))


def publish_one_frame(host, stream_key):
    hello = {"version": 1, "channel": "final", "stream_key": stream_key, "attempt": 0,
             "session_id": random.getrandbits(52), "fps": 120, "gop_frames": 240}
    with socket.create_connection((host, 7000), 10) as connection:
        connection.sendall(encode_message(HELLO, json.dumps(hello).encode()))
        stream = connection.makefile("rb")
        while (header := stream.read(5))[4] not in (END, ERROR):
            stream.read(int.from_bytes(header[:4], "big") - 1)
            if header[4] == READY:
                connection.sendall(encode_message(FRAME, bytes(28)) + encode_message(END))


def measure_cpu_percent(cluster, stream_key):
    path = Path("/proc/{0}/task/{0}/schedstat".format(cluster.processes["c2-n1"]["pid"]))
    publisher = Publisher(cluster, "final", stream_key, frame_size=100)
    publisher.node_ids = ["c1-n1"]
    publisher.start()
    time.sleep(3)
    start_ns = int(path.read_text().split()[0])
    time.sleep(6)
    cpu_ns = int(path.read_text().split()[0]) - start_ns
    publisher.stop_publishing()
    require_condition(publisher.acknowledgement_times, "no ACK")
    return cpu_ns / 6e9 * 100


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    retention = "1s" if is_control else "24h"
    stream_key = cluster.create_channel("final", "--retention", retention, ladder=LADDER)
    initial_percent = measure_cpu_percent(cluster, stream_key)
    for _ in range(2000):
        publish_one_frame(cluster.processes["c1-n1"]["host"], stream_key)
    time.sleep(10)
    sequence = cluster.show_channel("final")["renditions"]["source"]["next_sequence"]
    require_condition(sequence >= 1900, f"next_sequence={sequence}, expected at least 1900")
    final_percent = measure_cpu_percent(cluster, stream_key)
    file_count = len(list((cluster.get_data_directory("c2-n1") / "segments").iterdir()))
    got = f"{initial_percent:.1f}% of a core, then {final_percent:.1f}% with {file_count} segments"
    return final_percent < 2.5 * initial_percent, "under 2.5 times the initial CPU time", got


if __name__ == "__main__":
    run_script(run_scenario)
