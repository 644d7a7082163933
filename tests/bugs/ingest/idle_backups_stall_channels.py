#!/usr/bin/python3
"""1,000 idle backup connections of one channel stall another channel, and move its leases."""

import json
import resource
import socket
import struct
import time

from harness import HELLO, Bystander, log, read_peak_memory_mib, run_reproduction


def reproduce(cluster, is_control):
    max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    cluster.start()
    bystander = Bystander(cluster)
    hello = json.dumps(
        {
            "version": 1,
            "channel": "other",
            "session_id": 1,
            "attempt": 0,
            "stream_key": cluster.create_channel("other")["stream_key"],
            "codec": "h264",
            "role": "backup",
        }
    ).encode()
    connections = []
    for _ in range(10 if is_control else 1000):
        connections.append(
            socket.create_connection((bystander.node["host"], bystander.node["ingest_port"]))
        )
        connections[-1].sendall(struct.pack(">IB", len(hello) + 1, HELLO) + hello)
        time.sleep(0.001)
    start_time = advance_time = time.monotonic()
    last_sequence, max_pause_s = -1, 0
    while time.monotonic() < start_time + 20:
        sequence = cluster.get_last_sequence("bystander", "360p", bystander.node)
        max_pause_s = max(max_pause_s, time.monotonic() - advance_time)
        if sequence > last_sequence:
            last_sequence, advance_time = sequence, time.monotonic()
        time.sleep(0.1)
    log(
        f"peak memory of the nodes in MiB: {[read_peak_memory_mib(node) for node in cluster.nodes]}"
    )
    moves = bystander.list_moves()
    return (
        not moves and max_pause_s < 4,
        "the other channel advances every 2 s, and no lease moves",
        f"a pause of {max_pause_s:.1f} s, moves={moves}",
    )


run_reproduction(reproduce)
