#!/usr/bin/python3
"""Compares a node of a real cluster with nginx, alternately, each pinned to one core.

Needs root, nginx, h2load and eight cores.
Run it as: unshare -n -m tools/delivery_benchmark.py FIGURE...
"""

import argparse
import contextlib
import json
import os
import random
import re
import resource
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

NGINX_PORTS = {"http_port": 8081, "https_port": 8444}
# Nagle's algorithm merges nginx's records into fewer packets, and can delay the end of a response.
NGINX_NAGLE_PORT = 8445
NGINX_CONFIG = """
daemon off; user root; pid {root}/nginx.pid; error_log stderr crit; worker_rlimit_nofile 20000;
events {{ worker_connections 16384; multi_accept on; }}
http {{
  root {root}; access_log off; server_tokens off; etag off; keepalive_requests 100000000;
  open_file_cache max=10000; sendfile on; sendfile_max_chunk 0; tcp_nopush on; http2_chunk_size 16k;
  ssl_protocols TLSv1.3; ssl_buffer_size {buffer_size}; output_buffers 1 {buffer_size};
  ssl_certificate {node_directory}/https.pem; ssl_certificate_key {node_directory}/https.key;
  server {{
    listen {host}:{http_port} reuseport backlog=4096;
    listen {host}:{https_port} ssl http2 reuseport backlog=4096;
    location ~ \\.m3u8$ {{ sendfile off; open_file_cache_valid 1s; }}
  }}
  server {{
    listen {host}:{nagle_port} ssl http2 reuseport backlog=4096; tcp_nodelay off;
    location ~ \\.m3u8$ {{ sendfile off; open_file_cache_valid 1s; }}
  }}
}}
"""
# The load generator's mode, and whether a segment follows each playlist.
FIGURES = {
    "https": ("https", True),
    "http": ("http", True),
    "playlist": ("http", False),
    "full": ("full", False),
    "resumed": ("resumed", False),
}
HTTP2_FIGURES = {"h2": ("h2", True), "h2-playlist": ("h2", False)}  # These use h2load.
MEMORY_CONNECTION_COUNT = 9000


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True)


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of the process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def copy_rendition(node: dict[str, Any], root: Path) -> list[list[str]]:
    """Copies the playlist and its segments to root. Returns [target, file] of each, in order."""
    def copy_target(name: str) -> list[str]:
        target = f"/live/bench/source/{name}"
        path = root / target[1:].split("?")[0]
        path.parent.mkdir(parents=True, exist_ok=True)
        with urllib.request.urlopen(f"http://{node['host']}:{node['http_port']}{target}") as reply:
            path.write_bytes(reply.read())
        return [target, str(path)]

    names = re.findall(r"^\d+\.seg", Path(copy_target("playlist.m3u8")[1]).read_text(), re.M)
    playlist = copy_target(f"playlist.m3u8?_HLS_msn={names[-1].split('.')[0]}")
    return [playlist] + [copy_target(name) for name in names]


def measure_server(command: list[str], pid: int) -> tuple[float, float, float]:
    """Returns responses per CPU second, CPU seconds per GB, and the server's CPU utilization."""
    samples = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        for line in load.stdout or []:
            samples.append([*map(float, line.split()), read_cpu_seconds(pid), os.times().elapsed])
    if load.returncode != 0:
        raise SystemExit(f"the load generator exited with status {load.returncode}")
    count, size, cpu_seconds, seconds = (end - start for start, end in zip(*samples))
    return count / cpu_seconds, cpu_seconds / size * 1e9, cpu_seconds / seconds


def measure_http2(command: list[str], pid: int, origin: str, targets: list[str],
                  ca_file: str) -> tuple[float, float, float]:
    """Like measure_server, with h2load. targets alternates paths and files of expected bodies."""
    urls = [origin + target for target in targets[::2]]
    bodies = [Path(name).read_bytes() for name in targets[1::2]]
    # h2load checks neither bodies nor the protocol.
    if subprocess.check_output(["curl", "-sS", "--noproxy", "*", "--cacert", ca_file, "-w",
                                "%{http_version}", *urls]) != b"2".join([*bodies, b""]):
        raise SystemExit(f"expected the copied bodies over HTTP/2 from {origin}")
    samples: dict[str, tuple[float, float]] = {}
    report = ""
    with subprocess.Popen(command + urls, stdout=subprocess.PIPE, text=True) as load:
        for line in load.stdout or []:
            report += line
            # Each thread prints both lines at about the same time.
            if phase := re.search("Main benchmark duration is (started|over)", line):
                samples.setdefault(phase[1], (read_cpu_seconds(pid), os.times().elapsed))
    result = re.search(r"(\d+) succeeded, 0 failed, 0 errored.* 0 3xx, 0 4xx, 0 5xx",
                       report, re.S)
    if load.returncode != 0 or not result or len(samples) != 2:
        raise SystemExit(f"expected only successful responses from h2load:\n{report}")
    cpu_seconds, seconds = (end - start for start, end in zip(*samples.values()))
    rate = int(result[1]) / cpu_seconds
    # h2load's byte counts include its warm-up.
    return rate, 1e9 / (rate * statistics.mean(map(len, bodies))), cpu_seconds / seconds


def read_anonymous_kib(pid: int) -> int:
    """Waits first, because a node returns memory on a timer."""
    time.sleep(2.5)
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])


def measure_memory(server: dict[str, Any], target: str, ca_file: str) -> str:
    """Opens HTTPS connections, fetches target on each, and closes them in random order."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * MEMORY_CONNECTION_COUNT,) * 2)
    context = ssl.create_default_context(cafile=ca_file)
    context.set_ecdh_curve("prime256v1")
    initial_kib = read_anonymous_kib(server["pid"])
    connections = []
    for _ in range(MEMORY_CONNECTION_COUNT):
        plain = socket.create_connection((server["host"], server["https_port"]))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connections.append(context.wrap_socket(plain, server_hostname=server["host"]))
        connections[-1].sendall(f"GET {target} HTTP/1.1\r\nHost: load\r\n\r\n".encode())
        if not connections[-1].recv(65536).startswith(b"HTTP/1.1 200"):
            raise SystemExit(f"expected status 200 for {target}")
    random.Random(1).shuffle(connections)
    sizes_kib = []
    for count in (MEMORY_CONNECTION_COUNT, MEMORY_CONNECTION_COUNT // 10, 0):
        while len(connections) > count:
            connections.pop().close()
        sizes_kib.append(read_anonymous_kib(server["pid"]) - initial_kib)
    peak, tenth, rest = sizes_kib
    return (f"{peak / MEMORY_CONNECTION_COUNT:.1f} KiB per connection; {tenth / peak:.0%} of it "
            f"remains with 10% of the connections, {rest / peak:.0%} with none")


def start_cluster(vmesh: Path, directory: Path, stack: contextlib.ExitStack) -> dict[str, Any]:
    """Publishes three segments of 750 KB. Returns cluster.json."""
    run_command(vmesh, "cluster", "up", "--dir", directory, "--cabinets", 3, "--nodes-per-cabinet",
                1, "--node-option", "http_threads=1", "--node-option", "uplink_mbps=10000000")
    stack.callback(run_command, vmesh, "cluster", "down", "--dir", directory)
    channel = json.loads(run_command(vmesh, "channel", "create", "bench", "--dir", directory,
                                     "--json", "--ladder", "low:100000:100"))
    key_path = directory / "stream-key"
    key_path.write_text(channel["stream_key"])
    run_command(vmesh, "publish", "bench", "--dir", directory, "--key-file", key_path,
                "--bitrate", 3_000_000, "--fps", 30, "--frames", 180)
    run_command(vmesh, "watch", "bench", "--dir", directory, "--segments", 3)
    manifest: dict[str, Any] = json.loads((directory / "cluster.json").read_text())
    return manifest


def run_benchmark(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    if len(json.loads(run_command("ip", "-json", "link"))) > 1:
        raise SystemExit("expected a new network namespace: run under `unshare -n -m`")
    server_core, *load_cores = sorted(os.sched_getaffinity(0))[-10:]
    run_command("ip", "link", "set", "lo", "up", "mtu", options.mtu)
    # Requests take the first route, and responses the second.
    for prefix in ("127.0.0.0/8", "127.0.0.1/32"):
        run_command("ip", "route", "change", "local", prefix, "dev", "lo", "table", "local",
                    "src", "127.0.0.1", "congctl", options.congestion_control)
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    root = directory / "root"
    root.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "huge=always", "none", root)
    stack.callback(run_command, "umount", "--lazy", root)
    manifest = start_cluster(options.build / "vmesh", directory / "cluster", stack)
    node = next(process for process in manifest["processes"] if process["role"] == "node")
    playlist, *segments = copy_rendition(node, root)
    run_command("taskset", "-a", "-p", "-c", server_core, node["pid"])
    (root / "nginx.conf").write_text(NGINX_CONFIG.format(
        root=root, host=node["host"], node_directory=Path(node["data_directory"]).parent,
        buffer_size=options.nginx_buffer_size, nagle_port=NGINX_NAGLE_PORT, **NGINX_PORTS))
    nginx = stack.enter_context(subprocess.Popen(
        ["taskset", "-c", str(server_core), "/usr/sbin/nginx", "-e", "stderr",
         "-c", str(root / "nginx.conf"), "-g", "master_process off;"]))
    stack.callback(nginx.terminate)

    servers = {"vmesh": node, "nginx": {"pid": nginx.pid, "host": node["host"], **NGINX_PORTS}}
    summaries = []
    for figure in options.figures:
        if figure == "memory":
            for name, server in servers.items():
                result = measure_memory(server, playlist[0], manifest["https_ca_file"])
                print(f"{figure} {name}: {result}", flush=True)
            continue
        mode, has_segments = (FIGURES | HTTP2_FIGURES)[figure]
        targets = [word for segment in segments for word in playlist + segment * has_segments]
        compared = dict(servers)
        if figure in ("https", "h2"):
            compared["nginx-nagle"] = {**servers["nginx"], "https_port": NGINX_NAGLE_PORT}
        rates: dict[str, list[float]] = {name: [] for name in compared}
        for name, server in list(compared.items()) * options.runs:
            pinning = ["taskset", "-c", ",".join(map(str, load_cores))]
            port = server["http_port" if mode == "http" else "https_port"]
            if mode == "h2":
                rate, seconds_per_gb, utilization = measure_http2(
                    [*pinning, "h2load", f"--threads={len(load_cores)}", "--warm-up-time=1",
                     f"--clients={options.connections}", f"--duration={options.seconds}"],
                    server["pid"], f"https://{node['host']}:{port}", targets,
                    manifest["https_ca_file"])
            else:
                rate, seconds_per_gb, utilization = measure_server(
                    [*pinning, str(options.build / "vmesh-delivery-load"), node["host"], str(port),
                     mode, manifest["https_ca_file"], str(options.connections),
                     str(options.seconds), "inf", *targets], server["pid"])
            rates[name].append(rate)
            # A viewer takes two responses every 2 s.
            unit = f"viewers/core, {seconds_per_gb:.3f} s/GB" if has_segments else "requests/CPU s"
            print(f"{figure} {name}: {rate:.0f} {unit}, {utilization:.0%} busy", flush=True)
        median_rate = statistics.median(rates.pop("vmesh"))
        for name, peer_rates in rates.items():
            peer_rate = statistics.median(peer_rates)
            summaries.append(
                f"{figure}: ratio of medians {median_rate / peer_rate:.2f} to {name}, "
                f"{median_rate:.0f} against {peer_rate:.0f} "
                f"{'viewers/core' if has_segments else 'requests/CPU s'}")
    print(*summaries, sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", nargs="+", choices=[*FIGURES, *HTTP2_FIGURES, "memory"])
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--congestion-control", default="cubic", help="for both servers")
    parser.add_argument("--mtu", type=int, default=65536, help="of the loopback interface")
    parser.add_argument("--nginx-buffer-size", default="64k")
    with contextlib.ExitStack() as stack:
        run_benchmark(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
