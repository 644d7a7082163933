#!/usr/bin/python3
"""LIM-7: a HELLO whose body has exactly the documented limit of 4,096 bytes.

--control sends 4,095 bytes.
"""

import json
import socket
import struct
import time

import harness


def check_hello(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("live")["stream_key"]
    time.sleep(1.5)
    hello = {"version": 1, "channel": "live", "stream_key": key, "session_id": 1, "attempt": 0,
             "codec": "h264"}
    body = json.dumps(hello).encode().ljust(4095 if is_control else 4096)
    node = cluster.nodes[0]
    with socket.create_connection((node["host"], node["ingest_port"]), 10) as connection:
        connection.sendall(struct.pack(">IB", len(body) + 1, harness.HELLO) + body)
        reader, message_type = connection.makefile("rb"), None
        while message_type not in (harness.READY, harness.ERROR):
            length, message_type = struct.unpack(">IB", reader.read(5))
            reply = reader.read(length - 1)
    if message_type == harness.ERROR and b"bad_message" not in reply:
        raise RuntimeError(f"unexpected ERROR {reply}")
    return message_type == harness.READY, "READY", f"type={message_type}, body={reply}"


harness.run_reproduction(check_hello)
