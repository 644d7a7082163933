#!/usr/bin/python3
"""An HTTPS join must be served or refused within 2 s, also past the node's CPU (B8, P10).

Past its budget of handshakes, the node may close a connection before the handshake, in the same
time. It must count each, and still answer a fifth of the joins.

One node runs on one core for 10 ms of every 100 ms, as under a CPU quota. It gets 150 joins a
second for 10 s. The control sends the same joins to a node without that limit.
"""

import asyncio
import contextlib
import os
import re
import signal
import ssl
import threading
import time
from collections import Counter
from pathlib import Path

import harness
from harness import Cluster, Publisher

DURATION_S = 10
JOINS_PER_SECOND = 150


def throttle_process(pid, stop_event):
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(path.name), {max(os.sched_getaffinity(0))})
    while not stop_event.wait(0.01):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(pid, signal.SIGCONT)


async def join_channel(host, context, delay_s):
    """Return "answered" or "closed" if that happened within 2 s, and otherwise "failed"."""
    await asyncio.sleep(delay_s)
    with contextlib.suppress(OSError):
        async with asyncio.timeout(2):
            try:
                reader, writer = await asyncio.open_connection(host, 8443, ssl=context)
            except ConnectionResetError:
                return "closed"
            try:
                writer.write(b"GET /live/match/index.m3u8 HTTP/1.0\r\n\r\n")
                if (await reader.readline()).startswith(b"HTTP/"):
                    return "answered"
            finally:
                writer.transport.abort()
    return "failed"


async def send_joins(host, context):
    delays_s = [index / JOINS_PER_SECOND for index in range(JOINS_PER_SECOND * DURATION_S)]
    return await asyncio.gather(*(join_channel(host, context, delay_s) for delay_s in delays_s))


def read_closed_count(cluster, node):
    text = cluster.request_admin(node, "GET", "/metrics")[1].decode()
    return int(float(re.search(r'shed_total{action="handshake"} (\S+)', text)[1]))


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        node = cluster.nodes[0]
        Publisher("match", cluster.create_channel("match"), cluster.nodes[1:], 9000)
        time.sleep(4)
        context = ssl.create_default_context(cafile=cluster.directory / "https-ca.pem")
        stop_event = threading.Event()
        if is_control:
            stop_event.set()
        thread = threading.Thread(target=throttle_process, args=(node["pid"], stop_event))
        thread.start()
        try:
            results = asyncio.run(send_joins(node["host"], context))
        finally:
            stop_event.set()
            thread.join()
        counts = Counter(results)
        closed_count = read_closed_count(cluster, node)
        return (
            not counts["failed"]
            and counts["closed"] == closed_count
            and counts["answered"] >= len(results) // (1 if is_control else 5),
            "a response to every join, or a counted close before its handshake, within 2 s",
            f"{dict(counts)}, and the node counted {closed_count}",
        )


harness.run_script(check_promise)
