#!/usr/bin/python3
"""P24, LIM-3: idle connections to two nodes with RLIMIT_NOFILE=1024 must not stall a channel.

Each port gets slightly more connections than its limit. wal_file_mib=2 makes the nodes open a file
every few seconds. With --control, RLIMIT_NOFILE is 4096.
"""

import contextlib
import os
import resource
import socket
import time

import harness

CONNECTION_COUNTS = {"http_port": 800, "rtmp_port": 260, "ingest_port": 260}
MAX_STALL_S = 6
LOAD_DURATION_S = 24
RECONNECT_INTERVAL_S = 4


def get_last_segment(node):
    status, _, body = harness.send_request(
        node["host"], node["http_port"], "/live/final/source/playlist.m3u8"
    )
    lines = body.decode().splitlines() if status == 200 else []
    return max((int(line.split(".")[0]) for line in lines if line[:1].isdigit()), default=-1)


def open_connections(stack, nodes):
    for node in nodes:
        for port_name, count in CONNECTION_COUNTS.items():
            for _ in range(count):
                stack.enter_context(socket.create_connection((node["host"], node[port_name]), 5))


def run_test(build_directory, is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = harness.Cluster(build_directory, node_options=["wal_file_mib=2"])
    wrapper_path = cluster.root / "vmesh-with-limit"
    limit = 4096 if is_control else 1024
    wrapper_path.write_text(f'#!/bin/sh\nexec prlimit --nofile={limit} "{cluster.program}" "$@"\n')
    wrapper_path.chmod(0o700)
    cluster.program = str(wrapper_path)
    with cluster:
        *loaded_nodes, idle_node = cluster.list_processes()
        key = cluster.create_channel("final", "--ladder", "360p:100000:100")
        address = f"{idle_node['host']}:{idle_node['ingest_port']}"
        cluster.start_child(
            [cluster.program, "publish", "final", "--key", key, "--node", address]
        )
        harness.wait_until(lambda: get_last_segment(idle_node) >= 1, 30, "segment 1 is listed")
        start_time = advance_time = time.monotonic()
        last_segment, max_stall_s, max_descriptor_count = -1, 0, 0
        while time.monotonic() < start_time + LOAD_DURATION_S:
            with contextlib.ExitStack() as stack:
                open_connections(stack, loaded_nodes)
                deadline = time.monotonic() + RECONNECT_INTERVAL_S
                while time.monotonic() < deadline:
                    segment = get_last_segment(idle_node)
                    max_stall_s = max(max_stall_s, time.monotonic() - advance_time)
                    if segment > last_segment:
                        last_segment, advance_time = segment, time.monotonic()
                    descriptors = os.listdir(f"/proc/{loaded_nodes[0]['pid']}/fd")
                    max_descriptor_count = max(max_descriptor_count, len(descriptors))
                    time.sleep(0.2)
    return (
        max_stall_s <= MAX_STALL_S,
        f"a new segment at least every {MAX_STALL_S} s",
        f"max_stall_s={max_stall_s:.1f}, max_descriptor_count={max_descriptor_count} of {limit}",
    )


harness.run_main(run_test)
