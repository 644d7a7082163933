#!/usr/bin/python3
"""Prints the CPU time and context switches of a cluster without channels, and what each channel
adds off air and on air, by thread.

Run it in a network namespace of its own. See docs/performance.md.
"""

import argparse
import contextlib
import json
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from local_cluster import LocalCluster, create_cluster

SETTLING_S = 6
EXCLUDED_THREADS = ("node vmesh-encoder", "etcd")  # No channel changes the work of etcd.

Counters = dict[tuple[str, str], float]  # By thread and unit.


def read_counters(cluster: LocalCluster) -> Counters:
    counters: Counters = defaultdict(float)
    for process in json.loads((cluster.directory / "cluster.json").read_text())["processes"]:
        role = process["role"]
        for task in Path(f"/proc/{process['pid']}/task").iterdir():
            with contextlib.suppress(OSError):  # The thread has exited.
                is_main = task.name == str(process["pid"])
                name = "protocol" if is_main else (task / "comm").read_text().strip()
                thread = f"node {name}" if role == "node" else role
                cpu_ns, _, switch_count = map(int, (task / "schedstat").read_text().split())
                counters[thread, "cores"] += cpu_ns / 1e9
                counters[thread, "switches/s"] += switch_count
    return counters


def measure_rates(cluster: LocalCluster, duration_s: float) -> Counters:
    time.sleep(SETTLING_S)
    start = read_counters(cluster)
    time.sleep(duration_s)
    return {key: (value - start[key]) / duration_s for key, value in read_counters(cluster).items()}


def print_increase(title: str, before: Counters, after: Counters, count: int) -> None:
    increase = {key: (value - before.get(key, 0)) / count for key, value in after.items()}
    total_cores = 0.0
    for thread in sorted({thread for thread, _ in increase}):
        cores, switch_rate = increase[thread, "cores"], increase[thread, "switches/s"]
        total_cores += 0 if thread in EXCLUDED_THREADS else cores
        if abs(cores) >= 1e-5:
            print(f"  {thread}: {cores:.5f} cores, {switch_rate:.1f} switches/s")
    print(f"{title}, outside encoders and etcd: {total_cores:.5f} cores", flush=True)


def start_publisher(
    cluster: LocalCluster, name: str, arguments: argparse.Namespace
) -> subprocess.Popen[bytes]:
    key = cluster.run_command("channel", "create", name)["stream_key"]
    argv = [cluster.vmesh, "publish", name, "--dir", cluster.directory, "--key", key, "--no-tls"]
    argv += ["--duration", f"{arguments.seconds + 2 * SETTLING_S}s"]
    return subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--off-air", type=int, default=40, help="channels never published")
    parser.add_argument("--on-air", type=int, default=4, help="channels of 6 Mbit/s")
    parser.add_argument("--mtu", type=int, default=65536)
    parser.add_argument("--seconds", type=int, default=20, help="duration of each measurement")
    arguments = parser.parse_args()
    with create_cluster(arguments.vmesh) as cluster:
        subprocess.run(["ip", "link", "set", "lo", "mtu", str(arguments.mtu)], check=True)
        cluster.run_command("cluster", "up", "--node-option", "encoder_cost_mode=timer")
        fixed = measure_rates(cluster, arguments.seconds)
        print_increase("each node, without channels", {}, fixed, len(cluster.get_nodes()))
        if arguments.on_air:
            names = [f"live-{index}" for index in range(arguments.on_air)]
            publishers = [start_publisher(cluster, name, arguments) for name in names]
            rates = measure_rates(cluster, arguments.seconds)
            if any([publisher.wait() for publisher in publishers]):
                raise SystemExit("a publisher failed")
            print_increase("each channel on air", fixed, rates, arguments.on_air)
            for name in names:
                cluster.run_command("channel", "delete", name)
        if arguments.off_air:
            for index in range(arguments.off_air):
                cluster.run_command("channel", "create", f"idle-{index}")
            rates = measure_rates(cluster, arguments.seconds)
            print_increase("each channel off air", fixed, rates, arguments.off_air)


if __name__ == "__main__":
    main()
