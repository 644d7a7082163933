#!/usr/bin/python3
"""Times the waits of users and operators on four nodes that hold a full retention window.

Run it as: unshare -rn tools/measure_waits.py [--channels 50 --bitrate-scale 0.1]
"""

import argparse
import contextlib
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from local_cluster import LocalCluster, create_cluster

BITRATES = {"source": 6_000_000, "720p": 3_000_000, "480p": 1_500_000, "360p": 750_000}
SEGMENT_COUNT = 300
HELLO, READY, FRAME = 1, 2, 3
CACHE_IDLE_TIMEOUT_S = 17
TIMEOUT_S = 300


def fetch_url(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=10) as response:
        return bytes(response.read())


def format_url(node: Any, path: str) -> str:
    return f"http://{node['host']}:{node['http_port']}/live/{path}"


def wait_until(predicate: Callable[[], bool], interval_s: float) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise SystemExit(f"{predicate.__name__} is false after {TIMEOUT_S} s")
        time.sleep(interval_s)


def evict_page_cache(node: Any) -> None:
    for path in Path(node["data_directory"]).rglob("*.*"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def publish_window(node: Any, channel: Any, frame_size: int) -> None:
    """Sends ten minutes at one frame per second, each segment once the previous one is saved."""
    name = channel["channel"]
    with socket.create_connection((node["host"], node["ingest_port"]), TIMEOUT_S) as connection:
        def send_message(message_type: int, body: bytes) -> None:
            connection.sendall((len(body) + 1).to_bytes(4) + bytes([message_type]) + body)

        hello = {"version": 1, "session_id": 1, "attempt": 0, "fps": 1, "gop_frames": 2}
        send_message(HELLO, json.dumps(channel | hello).encode())
        replies = connection.makefile("rb")
        while replies.read(int.from_bytes(replies.read(4)))[0] != READY:
            continue
        for sequence in range(SEGMENT_COUNT):
            for frame_index in (2 * sequence, 2 * sequence + 1):
                send_message(FRAME, frame_index.to_bytes(8) + os.urandom(frame_size))
            fetch_url(format_url(node, f"{name}/source/playlist.m3u8?_HLS_msn={sequence}"))
        replies.close()


class Benchmark:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.durations_s: dict[str, list[float]] = defaultdict(list)
        self.names: list[str] = []

    @contextlib.contextmanager
    def measure_duration(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.durations_s[name].append(time.monotonic() - start_time)

    def fill_channels(self, channel_count: int, bitrate_scale: float) -> None:
        bitrates = {name: round(bitrate * bitrate_scale) for name, bitrate in BITRATES.items()}
        frame_size = bitrates.pop("source") // 8
        ladder = ",".join(f"{name}:{bitrate}:0" for name, bitrate in bitrates.items())
        self.names = [f"channel-{index}" for index in range(channel_count)]
        channels = []
        for name in self.names:
            with self.measure_duration("channel creation"):
                channel = self.cluster.run_command("channel", "create", name, "--ladder", ladder)
            channels.append(channel)
        node = self.cluster.get_nodes()[0]
        with ThreadPoolExecutor(5) as executor:
            list(executor.map(lambda item: publish_window(node, item, frame_size), channels))
        wait_until(self.has_three_copies, 0.5)

    def show_channel(self, name: str) -> Any:
        return self.cluster.run_command("channel", "show", name)

    def has_three_copies(self, lost_id: str = "") -> bool:
        for name in self.names:
            states = self.show_channel(name)["replica_states"]
            states.pop(lost_id, None)
            counts = [state.get("segment_count") for state in states.values()]
            if counts != [SEGMENT_COUNT * len(BITRATES)] * 3:
                return False
        return True

    def measure_viewers(self) -> None:
        time.sleep(CACHE_IDLE_TIMEOUT_S)
        nodes = self.cluster.get_nodes()
        for node in nodes:
            evict_page_cache(node)
        for node, name in ((node, name) for node in nodes for name in self.names):
            join_url = format_url(node, f"{name}/index.m3u8")
            with self.measure_duration("first segment of a cold channel"):
                variants = fetch_url(join_url).decode()
                url = urljoin(join_url, re.findall(r"^[^#].*720p/.*", variants, re.M)[0])
                segments = re.findall(r"^[^#\n].*", fetch_url(url).decode(), re.M)
                fetch_url(urljoin(url, segments[-3]))
            with self.measure_duration("join"):
                fetch_url(join_url)
            with self.measure_duration("oldest segment"):
                fetch_url(urljoin(url, "0.seg"))

    def measure_restart(self, node: Any, stack: contextlib.ExitStack) -> subprocess.Popen[bytes]:
        """Times a start after SIGKILL, until every replica of the node votes."""
        def count_activations() -> int:
            log_path = Path(self.cluster.directory, node["id"], "log.jsonl")
            return log_path.read_text().count("replica_active")

        expected_count = count_activations() + sum(
            node["id"] in self.show_channel(name)["replicas"] for name in self.names
        )
        os.kill(node["pid"], signal.SIGKILL)
        evict_page_cache(node)
        time.sleep(0.5)
        with self.measure_duration("restart"):
            process = stack.enter_context(subprocess.Popen(node["argv"]))
            stack.callback(process.kill)
            wait_until(lambda: count_activations() >= expected_count, 0.005)
        return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--channels", type=int, default=5)
    parser.add_argument("--bitrate-scale", type=float, default=1)
    options = parser.parse_args()
    with create_cluster(options.build / "vmesh") as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "up", "--cabinets", 4, "--nodes-per-cabinet", 1)
        benchmark = Benchmark(cluster)
        benchmark.fill_channels(options.channels, options.bitrate_scale)
        benchmark.measure_viewers()
        node = cluster.get_nodes()[-1]
        benchmark.measure_restart(node, stack).kill()
        with benchmark.measure_duration("repair"):
            wait_until(lambda: benchmark.has_three_copies(node["id"]), 0.5)
    for name, values in benchmark.durations_s.items():
        print(f"{name}: median {1e3 * statistics.median(values):.1f} ms, "
              f"maximum {1e3 * max(values):.1f} ms of {len(values)}")


if __name__ == "__main__":
    main()
