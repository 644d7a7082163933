#!/usr/bin/python3
"""Starts a cluster without channels, and prints its start time and each node's CPU and memory.

Run it in a network namespace of its own. See docs/performance.md.
"""

import argparse
import statistics
import time
from pathlib import Path

from local_cluster import create_cluster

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


def measure_nodes(pids: list[int]) -> None:
    time.sleep(SETTLING_S)
    start_cpu_s = [read_cpu_s(pid) for pid in pids]
    time.sleep(SAMPLE_S)
    cpu_s = [read_cpu_s(pid) - start_s for pid, start_s in zip(pids, start_cpu_s)]
    print_figure("percent of a core", [100 * value / SAMPLE_S for value in cpu_s])
    for field in ("Pss", "Rss"):
        print_figure(f"{field}, MiB", [read_memory_mib(pid, field) for pid in pids])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--cabinets", type=int, default=25)
    parser.add_argument("--nodes-per-cabinet", type=int, default=40)
    arguments = parser.parse_args()
    sizes = ",".join([str(arguments.nodes_per_cabinet)] * arguments.cabinets)
    with create_cluster(arguments.vmesh) as cluster:
        start_time = time.monotonic()
        options = ["--cabinet-sizes", sizes, "--node-option", "http_threads=1"]
        cluster.run_command("cluster", "up", *options)
        print(f"start: {time.monotonic() - start_time:.1f} s")
        measure_nodes([node["pid"] for node in cluster.get_nodes()])


if __name__ == "__main__":
    main()
