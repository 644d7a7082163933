#!/usr/bin/python3
"""OPS-20, P23a: with two intact disks, `channel recover` must lose no acknowledged frame.

One survivor of a merge loses its disk, and starts together with the excluded replica, whose disk is
intact. Trigger: `channel recover` starts twice a second from then on. Control: from 15 s later.
"""

import json
import os
import shutil
import socket
import time

from harness import ACK, FRAME, HELLO, READY, Cluster, SetupError, encode_message, fetch_path
from harness import list_segments, poll_until, print_step, publish_frames, run_test, wait_until

FRAME_COUNT = 100  # One segment, and 40 frames of the next.
OPTIONS = ("--controller-option", "merge_timeout=4s")


def send_payloads(connection, stream_key, payloads):
    """Return once every frame is acknowledged, and leave the session open."""
    hello = {"version": 1, "channel": "final", "stream_key": stream_key, "attempt": 0}
    hello |= {"session_id": 7, "fps": 30, "gop_frames": 60}
    connection.sendall(encode_message(HELLO, json.dumps(hello).encode()))
    stream = connection.makefile("rb")
    while len(header := stream.read(5)) == 5:
        body = stream.read(int.from_bytes(header[:4], "big") - 1)
        if header[4] == READY:
            for index, payload in enumerate(payloads):
                connection.sendall(encode_message(FRAME, index.to_bytes(8, "big") + payload))
        if header[4] == ACK and int.from_bytes(body, "big") == len(payloads):
            return
    raise SetupError(f"the connection closed before {len(payloads)} frames were acknowledged")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1", *OPTIONS)
    stream_key = cluster.create_channel("final")
    nodes = survivor, erased, excluded = cluster.list_processes("node")
    payloads = [os.urandom(500) for _ in range(FRAME_COUNT)]

    def publish_segment():
        return publish_frames(survivor, "final", stream_key, 60) == "accepted"

    def count_lost_frames():
        paths = []
        for name in ("source.2", "source.3"):  # A second merge renames the open segment.
            paths += list_segments(survivor, f"final/{name}", "?rewind=1")
            paths += [f"final/{name}/{number}.seg" for number in (2, 3)]
        media = b"".join(fetch_path(survivor, path)[1] for path in paths)
        return sum(payload not in media for payload in payloads)

    wait_until(publish_segment, "the first session")
    wait_until(lambda: list_segments(survivor, "final/source"), "a listed segment")
    for node in nodes:
        cluster.run_command("fault", "power-loss", "--node", node["id"])
    for node in (survivor, erased):
        cluster.start_process(node)
    wait_until(publish_segment, "a session after the merge", 60)
    with socket.create_connection((survivor["host"], survivor["ingest_port"]), 15) as connection:
        send_payloads(connection, stream_key, payloads)
        time.sleep(1)
        cluster.kill_process(erased["id"])
    shutil.rmtree(erased["data_directory"])
    time.sleep(10)
    for node in (erased, excluded):
        cluster.start_process(node)
    time.sleep(15 if is_control else 0)
    commands = []
    for _ in range(24):  # One of these falls into the second or two in which the bug shows.
        commands.append(cluster.start_command("channel", "recover", "final"))
        time.sleep(0.5)
    for output in sorted({command.communicate(timeout=90)[0].strip() for command in commands}):
        print_step(output)
    poll_until(lambda: count_lost_frames() == 0, 25, interval_s=1)
    return {"lost_frame_count": 0}, {"lost_frame_count": count_lost_frames()}


if __name__ == "__main__":
    run_test(check_promise)
