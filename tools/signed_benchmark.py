#!/usr/bin/python3
"""Compares a signed channel with a public one, alternately, at one node that is pinned to a core.

Needs root and three cores. Run it as: unshare -n tools/signed_benchmark.py FIGURE...
"""

import argparse
import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import jwt
from delivery_benchmark import FIGURES, measure_server, read_cpu_seconds, run_command

JOIN_COUNT = 4000
JOIN_CONCURRENCY = 128
KEY_OPTIONS = {
    "ES256": ("-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"),
    "RS256": ("-algorithm", "RSA", "-quiet"),
}


def start_cluster(vmesh: Path, directory: Path, stack: contextlib.ExitStack) -> dict[str, Any]:
    """Publishes three segments of 750 KB in each channel. Returns cluster.json."""
    run_command(vmesh, "cluster", "up", "--dir", directory, "--cabinets", 3, "--nodes-per-cabinet",
                1, "--node-option", "http_threads=1", "--node-option", "uplink_mbps=10000000")
    stack.callback(run_command, vmesh, "cluster", "down", "--dir", directory)
    for name in ("public", "signed"):
        channel = json.loads(run_command(vmesh, "channel", "create", name, "--dir", directory,
                                         "--json", "--ladder", "low:100000:100",
                                         "--playback", name))
        run_command(vmesh, "publish", name, "--dir", directory, "--key", channel["stream_key"],
                    "--bitrate", 3_000_000, "--fps", 30, "--frames", 180)
    manifest: dict[str, Any] = json.loads((directory / "cluster.json").read_text())
    return manifest


def create_token(vmesh: Path, directory: Path, algorithm: str) -> str:
    private_path, public_path = directory / f"{algorithm}.key", directory / f"{algorithm}.pem"
    run_command("openssl", "genpkey", *KEY_OPTIONS[algorithm], "-out", private_path)
    run_command("openssl", "pkey", "-in", private_path, "-pubout", "-out", public_path)
    run_command(vmesh, "playback-key", "create", algorithm, "--public-key", public_path,
                "--dir", directory)
    claims = {"sub": "signed", "exp": int(time.time()) + 3600, "viewer_id": "bench"}
    return jwt.encode(claims, private_path.read_text(), algorithm, headers={"kid": algorithm})


def revoke_viewers(vmesh: Path, directory: Path, count: int) -> None:
    path = directory / "viewers.txt"
    path.write_text("".join(f"viewer{index}\n" for index in range(count)))
    start_time = time.monotonic()
    run_command(vmesh, "channel", "revoke", "signed", "--from", path, "--dir", directory)
    print(f"{count} revocations in {time.monotonic() - start_time:.1f} s", flush=True)


def copy_rendition(origin: str, join_target: str, directory: Path) -> list[list[str]]:
    """Returns [target, file] of a blocking reload, and of each segment."""
    def fetch_body(target: str) -> bytes:
        with urllib.request.urlopen(origin + target) as reply:
            return bytes(reply.read())

    def copy_target(target: str) -> list[str]:
        path = directory / re.sub(r"\W", "-", target)
        path.write_bytes(fetch_body(target))
        return [target, str(path)]

    prefix = re.findall(r"(/live/\S+/source/)playlist", fetch_body(join_target).decode())[0]
    names = re.findall(r"^\d+\.seg", fetch_body(prefix + "playlist.m3u8").decode(), re.M)
    reload = f"playlist.m3u8?_HLS_msn={names[-1].split('.')[0]}"
    return [copy_target(prefix + name) for name in [reload, *names]]


def measure_joins(node: dict[str, Any], target: str) -> str:
    """Sends each join on a new connection."""
    def fetch_status(_: int) -> int:
        connection = http.client.HTTPConnection(node["host"], node["http_port"])
        with contextlib.closing(connection):
            connection.request("GET", target)
            return connection.getresponse().status

    start_s = read_cpu_seconds(node["pid"])
    with concurrent.futures.ThreadPoolExecutor(JOIN_CONCURRENCY) as pool:
        statuses = set(pool.map(fetch_status, range(JOIN_COUNT)))
    cost_us = (read_cpu_seconds(node["pid"]) - start_s) / JOIN_COUNT * 1e6
    return f"{cost_us:.0f} us of CPU, statuses {sorted(statuses)}"


def run_benchmark(options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    if len(json.loads(run_command("ip", "-json", "link"))) > 1:
        raise SystemExit("expected a new network namespace: run under `unshare -n`")
    run_command("ip", "link", "set", "lo", "up")
    server_core, *load_cores = sorted(os.sched_getaffinity(0))[-10:]
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
    vmesh = options.build / "vmesh"
    manifest = start_cluster(vmesh, directory, stack)
    node = next(process for process in manifest["processes"] if process["role"] == "node")
    tokens = {algorithm: create_token(vmesh, directory, algorithm) for algorithm in KEY_OPTIONS}
    revoke_viewers(vmesh, directory, options.revocations)
    header, payload, signature = tokens["ES256"].split(".")
    tokens["forged"] = f"{header}.{payload}.{signature[1:-1]}AA"
    tokens["malformed"] = "x"
    joins = {name: f"/live/signed/index.m3u8?token={token}" for name, token in tokens.items()}
    joins["public"] = "/live/public/index.m3u8"
    origin = f"http://{node['host']}:{node['http_port']}"
    files = {name: copy_rendition(origin, joins[name], directory) for name in ("public", "ES256")}
    subprocess.run(["taskset", "-a", "-p", "-c", str(server_core), str(node["pid"])], check=True,
                   stdout=subprocess.DEVNULL)

    for figure in options.figures:
        if figure == "join":
            for name, target in list(joins.items()) * options.runs:
                print(f"join {name}: {measure_joins(node, target)}", flush=True)
            continue
        mode, has_segments = FIGURES[figure]
        rates: dict[str, list[float]] = {name: [] for name in files}
        # Each channel is first in every other pair.
        names = [name for run in range(options.runs) for name in sorted(files, reverse=run % 2 > 0)]
        for name in names:
            playlist, *segments = files[name]
            targets = [word for segment in segments for word in playlist + segment * has_segments]
            rate, _, utilization = measure_server(
                ["taskset", "-c", ",".join(map(str, load_cores)),
                 str(options.build / "vmesh-delivery-load"), node["host"],
                 str(node["http_port" if mode == "http" else "https_port"]), mode,
                 manifest["https_ca_file"], "256", str(options.seconds), "inf", *targets],
                node["pid"])
            rates[name].append(rate)
            unit = "viewers/core" if has_segments else "requests/CPU s"
            print(f"{figure} {name}: {rate:.0f} {unit}, {utilization:.0%} busy", flush=True)
        ratio = statistics.median(rates["ES256"]) / statistics.median(rates["public"])
        print(f"{figure}: ratio of medians {ratio:.3f}, signed to public", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", nargs="+", choices=[*FIGURES, "join"])
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--revocations", type=int, default=100_000, help="of other viewers")
    with contextlib.ExitStack() as stack:
        run_benchmark(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
