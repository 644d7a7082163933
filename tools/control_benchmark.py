#!/usr/bin/python3
"""Measures the control plane's idle CPU time, and the latency of channel requests.

Controllers, etcd and `--nodes-per-cabinet` nodes of each cabinet are real. vmesh-stand-ins adds
the other nodes, which hold the `--channels` that exist beforehand. The real nodes are stopped
until then, so the measured creations go to them. Run it in a network namespace of its own:

    unshare -n tools/control_benchmark.py --cabinets 60 --stand-ins 39 --channels 3000 --rate 0
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import resource
import signal
import ssl
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, create_cluster

sys.path.insert(0, str(Path(__file__).parent / "bench"))

from vmesh_bench.link_emulator import LinkEmulator, set_loopback_mtu  # noqa: E402
from vmesh_bench.local_cluster import read_cpu_seconds  # noqa: E402
from vmesh_bench.recorder import Recorder  # noqa: E402

REFERENCE_NETWORK = {
    "seed": 1,
    "topology": {"mtu": 1500, "rtt_ms": 30, "jitter_ms": 10, "loss_pct": 1, "loss_burst_ms": 0},
}
PRELOAD_CONCURRENCY = 128
REQUEST_REPEAT_COUNT = 9
MAX_STAND_INS_PER_PROCESS = 600
WAIT_TIMEOUT_S = 180
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class AdminClient:
    """Keeps its connections to the controllers, and opens more as needed."""

    def __init__(self, directory: Path, hosts: list[str]) -> None:
        self.hosts = hosts
        self._idle: dict[str, list[Connection]] = collections.defaultdict(list)
        credentials = directory / "admin-credentials"
        self._context = ssl.create_default_context(cafile=credentials / "ca.pem")
        self._context.check_hostname = False
        self._context.load_cert_chain(credentials / "identity.pem")

    async def send_request(self, index: int, method: str, path: str, body: str = "") -> Any:
        """Returns the status and the JSON body."""
        host = self.hosts[index % len(self.hosts)]
        idle = self._idle[host]
        while idle and idle[-1][0].at_eof():
            idle.pop()
        reader, writer = (
            idle.pop() if idle else await asyncio.open_connection(host, 9090, ssl=self._context)
        )
        head = f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write((head + body).encode())
        lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
        length = next(int(line.split()[1]) for line in lines if line.startswith("content-length"))
        reply = json.loads(await reader.readexactly(length))
        idle.append((reader, writer))
        return int(lines[0].split()[1]), reply

    async def create_channel(self, index: int, name: str) -> int:
        body = json.dumps({"channel": name})
        return int((await self.send_request(index, "POST", "/v1/channels", body))[0])

    async def wait_for_nodes(self, node_count: int) -> None:
        """Waits until exactly this many nodes are up and not suppressed."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while time.monotonic() < deadline:
            nodes = (await self.send_request(0, "GET", "/v1/cluster"))[1]["nodes"]
            if sum(node["up"] and not node["suppressed"] for node in nodes) == node_count:
                return
            await asyncio.sleep(2)
        raise TimeoutError(f"node_count={node_count} not reached within {WAIT_TIMEOUT_S} s")


def list_processes(cluster: LocalCluster) -> list[Any]:
    return list(json.loads((cluster.directory / "cluster.json").read_text())["processes"])


def read_role_seconds(cluster: LocalCluster) -> dict[str, float]:
    seconds: dict[str, float] = collections.defaultdict(float)
    for process in list_processes(cluster):
        seconds[process["role"]] += read_cpu_seconds(process["pid"])
    return seconds


async def measure_cores(cluster: LocalCluster, work: Any) -> dict[str, Any]:
    """Returns the result of `work`, with the cores that each role used meanwhile."""
    before, start_time = read_role_seconds(cluster), time.monotonic()
    result = await work or {}
    duration_s = time.monotonic() - start_time
    cores = {
        role: round((seconds - before[role]) / duration_s, 3)
        for role, seconds in read_role_seconds(cluster).items()
    }
    return {**result, "duration_s": round(duration_s, 1), "cores": cores}


async def preload_channels(client: AdminClient, channel_count: int) -> None:
    indexes = iter(range(channel_count))

    async def create_channels() -> None:
        for index in indexes:
            while await client.create_channel(index, f"old{index}") not in (200, 409):
                await asyncio.sleep(1)

    await asyncio.gather(*(create_channels() for _ in range(PRELOAD_CONCURRENCY)))


async def create_at_rate(client: AdminClient, prefix: str, rate: float, duration_s: float) -> Any:
    """A latency counts from the request's scheduled time."""
    start_time = time.monotonic()
    statuses: collections.Counter[int] = collections.Counter()

    async def create_channel(index: int) -> float:
        await asyncio.sleep(start_time + index / rate - time.monotonic())
        statuses[await client.create_channel(index, f"{prefix}{index}")] += 1
        return time.monotonic() - start_time - index / rate

    latencies = sorted(await asyncio.gather(*map(create_channel, range(int(rate * duration_s)))))
    quantiles = {"p50_s": 0.5, "p90_s": 0.9, "p99_s": 0.99, "max_s": 1}
    return {
        "statuses": statuses,
        **{
            name: round(latencies[int(share * (len(latencies) - 1))], 3)
            for name, share in quantiles.items()
        },
    }


async def time_requests(cluster: LocalCluster, client: AdminClient, prefix: str) -> Any:
    """Returns the median and highest latency in ms of each request and command, one at a time."""
    latencies_ms: dict[str, list[float]] = collections.defaultdict(list)
    for index in range(REQUEST_REPEAT_COUNT):
        name = f"{prefix}{index}"
        path = f"/v1/channels/{name}"
        ladder = [{"name": "540p", "bitrate_bps": 2_000_000}]
        requests: dict[str, tuple[str, str, Any]] = {
            "create": ("POST", "/v1/channels", {"channel": name}),
            "update": ("PATCH", path, {"priority": "high"}),
            "suspend": ("PATCH", path, {"suspended": True}),
            "get": ("GET", path, None),
            "change_ladder": ("PATCH", path, {"ladder": ladder}),
            "list_100": ("GET", "/v1/channels?limit=100", None),
            "list_1000": ("GET", "/v1/channels?limit=1000", None),
            "list_live": ("GET", "/v1/channels?limit=100&state=live", None),
        }
        for label, (method, target, body) in requests.items():
            start_time = time.monotonic()
            text = "" if body is None else json.dumps(body)
            status, reply = await client.send_request(index, method, target, text)
            if status == 200:
                latencies_ms[label].append(1000 * (time.monotonic() - start_time))
            else:
                print(f"{label}: status={status}: {reply}", file=sys.stderr)
        for command in (
            ["create", f"{name}-cli"],
            ["update", f"{name}-cli", "--priority", "low"],
            ["show", f"{name}-cli"],
            ["list", "--limit", "100"],
        ):
            start_time = time.monotonic()
            cluster.run_command("channel", *command)
            latencies_ms[f"command_{command[0]}"].append(1000 * (time.monotonic() - start_time))
    return {
        label: [round(statistics.median(values), 1), round(max(values), 1)]
        for label, values in latencies_ms.items()
    }


async def run_phases(cluster: LocalCluster, options: argparse.Namespace) -> None:
    processes = list_processes(cluster)
    hosts = [process["host"] for process in processes if process["role"] == "controller"]
    client = AdminClient(cluster.directory, hosts[: options.clients_use])
    stand_in_count = options.cabinets * options.stand_ins

    def report_phase(name: str, result: dict[str, Any]) -> None:
        print(json.dumps({"phase": name, **result, "load": os.getloadavg()[0]}), flush=True)

    if stand_in_count:
        for node in cluster.get_nodes():
            os.kill(node["pid"], signal.SIGKILL)
        await client.wait_for_nodes(stand_in_count)
    work = preload_channels(client, options.channels)
    report_phase("preload", await measure_cores(cluster, work))
    cluster.run_command("cluster", "up")
    await client.wait_for_nodes(stand_in_count + len(cluster.get_nodes()))
    await asyncio.sleep(5)
    recorder = Recorder(cluster.directory / "links.jsonl")
    links = LinkEmulator(options.build / "vmesh-link", processes, REFERENCE_NETWORK, recorder)
    try:
        if not options.clean_network:
            links.apply_settings()
        for index in range(options.rounds):
            report_phase("idle", await measure_cores(cluster, asyncio.sleep(options.duration_s)))
            if options.time_requests:
                report_phase("requests", await time_requests(cluster, client, f"timed{index}-"))
            if options.rate:
                work = create_at_rate(client, f"new{index}-", options.rate, options.duration_s)
                report_phase("creation", await measure_cores(cluster, work))
    finally:
        links.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    parser.add_argument("--cabinets", type=int, default=6)
    parser.add_argument("--nodes-per-cabinet", type=int, default=1, help="real ones")
    parser.add_argument("--stand-ins", type=int, default=0, help="per cabinet")
    parser.add_argument("--channels", type=int, default=0, help="created beforehand")
    parser.add_argument("--rate", type=float, default=300, help="creations per second")
    parser.add_argument("--duration-s", type=float, default=10, help="of each measurement")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--clients-use", type=int, help="this many controllers (default: all)")
    parser.add_argument("--clean-network", action="store_true", help="no delay or loss")
    parser.add_argument("--time-requests", action="store_true", help="each kind, and its command")
    options = parser.parse_args()
    options.build = options.build.resolve()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with create_cluster(options.build / "vmesh") as cluster, contextlib.ExitStack() as stack:
        set_loopback_mtu(REFERENCE_NETWORK)
        sizes = ["--cabinets", options.cabinets, "--nodes-per-cabinet", options.nodes_per_cabinet]
        cluster.run_command("cluster", "up", *sizes)
        # Each stand-in needs about ten descriptors.
        step = max(1, MAX_STAND_INS_PER_PROCESS // options.cabinets)
        for first in range(0, options.stand_ins, step):
            slots = [options.nodes_per_cabinet + first, min(step, options.stand_ins - first)]
            argv = list(map(str, [options.build / "vmesh-stand-ins", cluster.directory, *slots]))
            stack.enter_context(subprocess.Popen(argv, stdin=subprocess.PIPE))
        asyncio.run(run_phases(cluster, options))


if __name__ == "__main__":
    main()
