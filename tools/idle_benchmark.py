#!/usr/bin/python3
"""Starts a cluster without channels, and prints its start time and each node's CPU and memory.

Run it in a network namespace of its own. See docs/performance.md.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

SETTLING_S = 5
SAMPLE_S = 10


def read_cpu_s(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_memory_mib(pid: int, field: str) -> float:
    words = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
    return int(words[words.index(f"{field}:") + 1]) / 1024


def print_figure(name: str, values: list[float]) -> None:
    print(f"{name}: mean={statistics.mean(values):.2f}, max={max(values):.2f}")


def measure_nodes(directory: str) -> None:
    processes = json.loads(Path(directory, "cluster.json").read_text())["processes"]
    pids = [process["pid"] for process in processes if process["role"] == "node"]
    time.sleep(SETTLING_S)
    start_cpu_s = [read_cpu_s(pid) for pid in pids]
    time.sleep(SAMPLE_S)
    cpu_s = [read_cpu_s(pid) - start_s for pid, start_s in zip(pids, start_cpu_s)]
    print_figure("percent of a core", [100 * value / SAMPLE_S for value in cpu_s])
    for field in ("Pss", "Rss"):
        print_figure(f"{field}, MiB", [read_memory_mib(pid, field) for pid in pids])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", default="build/vmesh")
    parser.add_argument("--cabinets", type=int, default=25)
    parser.add_argument("--nodes-per-cabinet", type=int, default=40)
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sizes = ",".join([str(arguments.nodes_per_cabinet)] * arguments.cabinets)
    with tempfile.TemporaryDirectory() as directory:

        def run_cluster_command(*words: str) -> None:
            argv = [arguments.vmesh, "cluster", *words, "--dir", directory]
            subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)

        try:
            start_time = time.monotonic()
            run_cluster_command("up", "--cabinet-sizes", sizes, "--node-option", "http_threads=1")
            print(f"start: {time.monotonic() - start_time:.1f} s")
            measure_nodes(directory)
        finally:
            run_cluster_command("down")


if __name__ == "__main__":
    main()
