#!/usr/bin/python3
"""Connections without a stream key must not keep a broadcaster out.

1,100 connections send an HTTP request to the ingest port, and stay open. In the control they send
nothing.
"""

import contextlib
import resource
import socket
import time

from harness import NativeClient, run_reproduction


def reproduce(cluster, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    node, results = cluster.nodes[0], []
    for _ in range(3):
        with contextlib.ExitStack() as stack:
            for _ in range(1100):
                connection = stack.enter_context(
                    socket.create_connection((node["host"], node["ingest_port"]))
                )
                if not is_control:
                    connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
            client = NativeClient(node, "final", key, codec="synthetic", fps=30, gop_frames=60)
            results.append("READY" if client.next_index is not None else client.error or "closed")
            with contextlib.suppress(OSError):
                client.socket.shutdown(socket.SHUT_RDWR)
        time.sleep(1)
    return results == ["READY"] * 3, "READY in 3 of 3 rounds", results


run_reproduction(reproduce)
