#!/usr/bin/python3
"""250 RTMP connections without a key send one 64 KiB command each, which freezes the node."""

import socket
import time

from harness import COMMAND, Bystander, encode_amf, measure_max_response_time, run_reproduction

CONNECTION_COUNT = 250
ELEMENT_COUNT = 65_000


def encode_message(kind, body):
    return b"\3\0\0\0" + len(body).to_bytes(3) + bytes([kind]) + bytes(4) + body


def reproduce(cluster, is_control):
    cluster.start()
    bystander = Bystander(cluster)
    header = ELEMENT_COUNT << 1 | 1
    length = bytes([header >> 14 | 128, header >> 7 & 127 | 128, header & 127])
    # An AMF3 array of nulls; in the control, an AMF3 byte array of the same size.
    value = b"\x11" + (b"\x0c" if is_control else b"\x09") + length + b"\1" * (ELEMENT_COUNT + 1)
    command = encode_amf("connect", 1, {"app": "live"}) + value[: -1 if is_control else None]
    data = (
        b"\3"
        + bytes(2 * 1536)
        + encode_message(1, (1 << 20).to_bytes(4))
        + encode_message(COMMAND, command)
    )
    address = (bystander.node["host"], bystander.node["rtmp_port"])
    connections = [socket.create_connection(address) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.sendall(data[:-1])
    time.sleep(0.5)
    for connection in connections:
        connection.sendall(data[-1:])
    response_time_s = measure_max_response_time(cluster, bystander.node, 6)
    moves = bystander.list_moves()
    return (
        not moves and response_time_s < 2,
        "the other channel is served in 2 s, and no lease moves",
        f"a playlist took {response_time_s:.1f} s, moves={moves}",
    )


run_reproduction(reproduce)
