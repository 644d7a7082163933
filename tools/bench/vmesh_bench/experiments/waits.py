"""Times the waits of users and operators on four nodes that hold a full retention window."""

import contextlib
import json
import os
import re
import signal
import socket
import statistics
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from ..common import BenchError
from ..local_cluster import LocalCluster, open_cluster

BITRATES = {"source": 6_000_000, "720p": 3_000_000, "480p": 1_500_000, "360p": 750_000}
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
            raise BenchError(f"{predicate.__name__} is false after {TIMEOUT_S} s")
        time.sleep(interval_s)


def evict_page_cache(node: Any) -> None:
    for path in Path(node["data_directory"]).rglob("*.*"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def publish_window(node: Any, channel: Any, frame_size: int, segment_count: int) -> None:
    """Sends one frame per second of media, and each segment once the previous one is saved."""
    name = channel["channel"]
    with socket.create_connection((node["host"], node["ingest_port"]), TIMEOUT_S) as connection:

        def send_message(message_type: int, body: bytes) -> None:
            connection.sendall((len(body) + 1).to_bytes(4) + bytes([message_type]) + body)

        hello = {"version": 1, "session_id": 1, "attempt": 0, "fps": 1, "gop_frames": 2}
        send_message(HELLO, json.dumps(channel | hello).encode())
        replies = connection.makefile("rb")
        while replies.read(int.from_bytes(replies.read(4)))[0] != READY:
            continue
        for sequence in range(segment_count):
            for frame_index in (2 * sequence, 2 * sequence + 1):
                send_message(FRAME, frame_index.to_bytes(8) + os.urandom(frame_size))
            fetch_url(format_url(node, f"{name}/source/playlist.m3u8?_HLS_msn={sequence}"))
        replies.close()


class Benchmark:
    def __init__(self, local: LocalCluster, segment_count: int) -> None:
        self._segment_count = segment_count
        self._local, self._cluster = local, local.cluster
        self.nodes = local.cluster.list_processes("node")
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
        ladder = [
            {"name": name, "bitrate_bps": bitrate, "cpu_us_per_frame": 0}
            for name, bitrate in bitrates.items()
        ]
        self.names = [f"channel-{index}" for index in range(channel_count)]
        channels = []
        for name in self.names:
            with self.measure_duration("channel creation"):
                key = self._cluster.request_channel({"channel": name, "ladder": ladder})
            channels.append({"channel": name, "stream_key": key})
        node = self.nodes[0]
        with ThreadPoolExecutor(5) as executor:
            list(
                executor.map(
                    lambda item: publish_window(node, item, frame_size, self._segment_count),
                    channels,
                )
            )
        wait_until(self.has_three_copies, 0.5)

    def has_three_copies(self, lost_id: str = "") -> bool:
        for name in self.names:
            states = self._cluster.get_channel_state(name)["replica_states"]
            states.pop(lost_id, None)
            counts = [state.get("segment_count") for state in states.values()]
            if counts != [self._segment_count * len(BITRATES)] * 3:
                return False
        return True

    def measure_viewers(self) -> None:
        time.sleep(CACHE_IDLE_TIMEOUT_S)
        nodes = self.nodes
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

    def measure_restart(self, node: Any) -> None:
        """Times a start after SIGKILL, until every replica of the node votes."""

        def count_activations() -> int:
            log_path = self._local.get_directory(node["id"]) / "log.jsonl"
            return log_path.read_text().count("replica_active")

        expected_count = count_activations() + sum(
            node["id"] in self._cluster.get_channel_state(name)["replicas"] for name in self.names
        )
        self._local.stop_processes([node["id"]], signal.SIGKILL)
        evict_page_cache(node)
        time.sleep(0.5)
        with self.measure_duration("restart"):
            self._local.start_processes([node["id"]])
            wait_until(lambda: count_activations() >= expected_count, 0.005)


def measure_waits(
    program_directory: Path, channel_count: int, bitrate_scale: float, segment_count: int
) -> None:
    with open_cluster(program_directory, [1] * 4, {}) as local:
        benchmark = Benchmark(local, segment_count)
        benchmark.fill_channels(channel_count, bitrate_scale)
        benchmark.measure_viewers()
        node = benchmark.nodes[-1]
        benchmark.measure_restart(node)
        local.stop_processes([node["id"]], signal.SIGKILL)
        local.cluster.impaired["loss"] = [node["id"]]
        with benchmark.measure_duration("repair"):
            wait_until(lambda: benchmark.has_three_copies(node["id"]), 0.5)
    for name, values in benchmark.durations_s.items():
        print(
            f"{name}: median {1e3 * statistics.median(values):.1f} ms, "
            f"maximum {1e3 * max(values):.1f} ms of {len(values)}"
        )
