#!/usr/bin/python3
"""An SRT publisher that connects 29 to 30 s after the previous one is accepted and then lost."""

import contextlib
import subprocess
import time
from pathlib import Path

from harness import count_pictures, log, read_tags, run_reproduction, wait_until


def find_child(parent_pid, argument):
    """Return the pid of the child of `parent_pid` that has `argument`, or None."""
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{parent_pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                if argument in Path(f"/proc/{pid}/cmdline").read_bytes():
                    return int(pid)
    return None


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.flv", 4)
    picture_count = count_pictures(read_tags(clip))
    cluster.start()
    first, second = cluster.create_channel("first"), cluster.create_channel("second")
    node = cluster.nodes[0]

    def start_publisher(channel, key, duration_s):
        url = (
            f"srt://{node['host']}:{node['srt_port']}?linger=2"
            f"&streamid=#!::r={channel},m=publish,s={key}"
        )
        return cluster.start_process(
            [
                "ffmpeg",
                "-v",
                "error",
                "-re",
                "-i",
                clip,
                "-t",
                duration_s,
                "-c",
                "copy",
                "-f",
                "mpegts",
                url,
            ],
            stderr=subprocess.PIPE,
            text=True,
        )

    # The gateway samples its publisher count once a second from its start, and exits 30 s after the
    # last sample with a publisher. The process list only serves to time the second connection.
    publisher = start_publisher("first", first["stream_key"], 2)
    while not (gateway_pid := find_child(node["pid"], b"srt-gateway")):
        if publisher.poll() is not None:
            raise RuntimeError(f"ffmpeg failed: {publisher.stderr.read()}")
        time.sleep(0.005)
    while not find_child(gateway_pid, b"demux") and publisher.poll() is None:
        time.sleep(0.005)
    gateway_start_time = time.monotonic()
    publisher.wait()
    while find_child(gateway_pid, b"demux"):
        time.sleep(0.005)
    busy_duration_s = time.monotonic() - gateway_start_time
    log(f"the first publisher has finished after {busy_duration_s:.2f} s")
    connect_time = gateway_start_time + int(busy_duration_s) + (26.3 if is_control else 29.3)
    time.sleep(connect_time - time.monotonic())
    log("the second publisher starts")
    publisher = start_publisher("second", second["stream_key"], 10)
    errors = publisher.communicate(timeout=30)[1]
    log(f"ffmpeg exited with {publisher.returncode}: {errors!r}")
    wait_until(lambda: len(cluster.fetch_samples("second")[0]) >= picture_count, 15)
    saved_count = len(cluster.fetch_samples("second")[0])
    log(f"last_refusal={cluster.get_channel('second').get('last_refusal')}")
    return (
        saved_count >= picture_count - 5,
        f"{picture_count} pictures saved",
        f"{saved_count} saved, ffmpeg exit status {publisher.returncode}",
    )


run_reproduction(reproduce)
