"""Measures live HTTPS viewers per core: a node with parts, with whole segments, and MediaMTX.

Both servers get one 3 Mbit/s stream from ffmpeg, and are measured alternately on one core. The CPU
time that a server needs without viewers is subtracted. Needs root and three cores.
"""

import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import resource
import ssl
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from ..common import SEGMENT_S, BenchError
from ..local_cluster import open_cluster

WARMUP_S = 6
MEDIAMTX_RTMP_PORT, MEDIAMTX_HTTPS_PORT = 19350, 18888
CLIP_OPTIONS = (
    "-f lavfi -i testsrc2=s=640x360:r=30:d=4,noise=alls=30:allf=t -c:v libx264 "
    "-preset ultrafast -g 60 -b:v 3M -maxrate 3M -bufsize 1M"
)


class Server(NamedTuple):
    pid: int
    host: str
    port: int
    playlist_target: str  # Ends with "?" or "&".
    ca_file: str


def read_cpu_seconds(pid: int) -> float:
    """Returns the run time of all threads of the process, with a resolution of nanoseconds."""
    return time.clock_gettime((~pid << 3) | 2)  # The clock id of clock_getcpuclockid(3).


def fetch_all(connections: list[http.client.HTTPSConnection], target: str) -> Iterator[bytes]:
    for connection in connections:
        connection.request("GET", target)
    for connection in connections:
        response = connection.getresponse()
        if response.status != 200:
            raise BenchError(f"{target} has status={response.status}, expected 200")
        yield response.read()


def list_media(playlist: str) -> list[tuple[tuple[int, int], str]]:
    """Returns the sequence, the index and the URI of each part, or else of each segment."""
    sequence, index = int(playlist.split("MEDIA-SEQUENCE:")[1].split()[0]), 0
    parts, segments = [], []
    for line in playlist.splitlines():
        if match := re.match(r'#EXT-X-PART:.*URI="(.+?)"', line):
            parts.append(((sequence, index), match[1]))
            index += 1
        elif line and not line.startswith("#"):
            segments.append(((sequence, 0), line))
            sequence, index = sequence + 1, 0
    return parts or segments


def run_viewers(server: Server, count: int, end_time: float) -> None:
    """Each viewer sends a blocking reload, and then fetches the part or segment that it awaited."""
    context = ssl.create_default_context(cafile=server.ca_file)
    connections = [
        http.client.HTTPSConnection(server.host, server.port, context=context) for _ in range(count)
    ]
    directory = server.playlist_target.rsplit("/", 1)[0]
    playlist = list(fetch_all(connections, server.playlist_target))[-1].decode()
    position = list_media(playlist)[-1][0]
    while time.monotonic() < end_time:
        if "#EXT-X-PART" in playlist:
            query = f"_HLS_msn={position[0]}&_HLS_part={position[1] + 1}"
        else:
            query = f"_HLS_msn={position[0] + 1}"
        playlist = list(fetch_all(connections, server.playlist_target + query))[0].decode()
        position, uri = next(item for item in list_media(playlist) if item[0] > position)
        bodies = fetch_all(connections, f"{directory}/{uri}")
        first_body = next(bodies)
        if any(body != first_body for body in bodies):
            raise BenchError(f"{uri} has two bodies")
    if list_media(playlist)[-1][0][0] > position[0] + 1:
        raise BenchError(f"{count} viewers in one process fell behind; use fewer --viewers")


def measure_cores(server: Server, seconds: float) -> float:
    start_s = read_cpu_seconds(server.pid)
    time.sleep(seconds)
    return (read_cpu_seconds(server.pid) - start_s) / seconds


def measure_viewers_per_core(server: Server, viewer_count: int, seconds: int) -> float:
    process_count = len(os.sched_getaffinity(0))
    count = viewer_count // process_count
    idle_cores = measure_cores(server, 2 * SEGMENT_S)
    end_time = time.monotonic() + WARMUP_S + seconds
    with concurrent.futures.ProcessPoolExecutor(process_count) as pool:
        tasks = [pool.submit(run_viewers, server, count, end_time) for _ in range(process_count)]
        time.sleep(WARMUP_S)
        cores = measure_cores(server, seconds)
        for task in tasks:
            task.result()
    return count * process_count / (cores - idle_cores)


def start_servers(
    program_directory: Path, mediamtx: Path, stack: contextlib.ExitStack
) -> dict[str, Server]:
    def start_process(*arguments: object) -> int:
        process = stack.enter_context(subprocess.Popen(list(map(str, arguments))))
        stack.callback(process.terminate)
        return process.pid

    server_core, *load_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, load_cores)
    options = {"http_threads": 1, "uplink_mbps": 10_000_000}
    local = stack.enter_context(open_cluster(program_directory, [1] * 4, options))
    ladder = [{"name": "72p", "bitrate_bps": 80_000, "cpu_us_per_frame": 1000}]
    request = {"channel": "bench", "codec": "h264", "low_latency": True, "ladder": ladder}
    key = local.cluster.request_channel(request)
    replicas = local.cluster.get_channel_state("bench")["replicas"]
    nodes = local.cluster.list_processes("node")
    ingest, *_, node = sorted(nodes, key=lambda item: item["id"] not in replicas)
    subprocess.run(
        ["taskset", "-apc", str(server_core), str(node["pid"])],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    node_directory = Path(node["data_directory"]).parent
    config_path, clip_path = node_directory / "mediamtx.yml", node_directory / "clip.mp4"
    config_path.write_text(
        json.dumps(
            {
                "logLevel": "error",
                "rtsp": False,
                "webrtc": False,
                "srt": False,
                "paths": {"bench": {}},
                "rtmpAddress": f"{node['host']}:{MEDIAMTX_RTMP_PORT}",
                "hlsAddress": f"{node['host']}:{MEDIAMTX_HTTPS_PORT}",
                "hlsEncryption": True,
                "hlsServerCert": str(node_directory / "https.pem"),
                "hlsServerKey": str(node_directory / "https.key"),
                "hlsVariant": "lowLatency",
                "hlsAlwaysRemux": True,
                "hlsSegmentDuration": "2s",
                "hlsPartDuration": "333ms",
            }
        )
    )
    peer_pid = start_process("taskset", "-c", server_core, mediamtx, config_path)
    subprocess.run(["ffmpeg", "-v", "error", *CLIP_OPTIONS.split(), clip_path], check=True)
    for url in (
        f"{ingest['host']}:{ingest['rtmp_port']}/live/bench?key={key}",
        f"{node['host']}:{MEDIAMTX_RTMP_PORT}/bench",
    ):
        start_process(
            *"ffmpeg -nostdin -v fatal -re -stream_loop -1 -i".split(),
            clip_path,
            *"-c copy -f flv".split(),
            f"rtmp://{url}",
        )
    time.sleep(7 * SEGMENT_S)  # Fills the playlists.
    ca_file = json.loads((local.directory / "cluster.json").read_text())["https_ca_file"]
    target = "/live/bench/source/playlist.m3u8?"
    parts = Server(node["pid"], node["host"], node["https_port"], target, ca_file)
    return {
        "parts": parts,
        "segments": parts._replace(playlist_target=target + "parts=0&"),
        "mediamtx": parts._replace(
            pid=peer_pid, port=MEDIAMTX_HTTPS_PORT, playlist_target="/bench/video1_stream.m3u8?"
        ),
    }


def measure_low_latency(
    program_directory: Path, mediamtx: Path, run_count: int, seconds: int, viewer_count: int
) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        servers = start_servers(program_directory, mediamtx, stack)
        rates: dict[str, list[float]] = {name: [] for name in servers}
        for name, server in list(servers.items()) * run_count:
            rates[name].append(measure_viewers_per_core(server, viewer_count, seconds))
            print(f"{name}: {rates[name][-1]:.0f} viewers/core", flush=True)
    median_rate = statistics.median(rates.pop("parts"))
    for name, other_rates in rates.items():
        print(f"ratio of medians {median_rate / statistics.median(other_rates):.2f} to {name}")
