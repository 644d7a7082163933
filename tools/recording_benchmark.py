#!/usr/bin/python3
"""Measures a recorder that is pinned to one core: live, and while it catches up.

Needs root, and about 5 GB for the default size. Run it as: unshare -n tools/recording_benchmark.py
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from local_cluster import LocalCluster, create_cluster

LADDER = "720p:3000000:1,480p:1500000:1,360p:750000:1"
LADDER_BPS = 11_250_000  # With the source's 6 Mbit/s.
SEGMENTS_PER_S = 2  # Of one ladder.
METRICS_ADDRESS = "127.0.0.1:9091"


class Sample(NamedTuple):
    time_s: float
    cpu_s: float
    segment_count: float
    byte_count: float


def read_sample() -> Sample:
    try:
        text = urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics").read().decode()
    except OSError:
        return Sample(time.monotonic(), 0, 0, 0)
    values = dict(re.findall(r"^(\w+) (\S+)$", text, re.MULTILINE))
    names = "process_cpu_seconds", "vmesh_recorder_segments", "vmesh_recorder_bytes"
    return Sample(time.monotonic(), *(float(values[f"{name}_total"]) for name in names))


def wait_for_segments(count: float) -> Sample:
    deadline = time.monotonic() + 120
    while (sample := read_sample()).segment_count < count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"segment_count={sample.segment_count}, expected {count}")
        time.sleep(0.05)
    return sample


def print_result(phase: str, destination: str, first: Sample, last: Sample) -> None:
    time_s, cpu_s, segment_count, byte_count = (end - start for start, end in zip(first, last))
    ladder_s = segment_count / SEGMENTS_PER_S
    result = dict(phase=phase, destination=destination, cores=cpu_s / time_s,
                  ladders=ladder_s / time_s, ladders_per_core=ladder_s / cpu_s,
                  share_of_full_bitrate=8 * byte_count / ladder_s / LADDER_BPS)
    print(json.dumps({name: round(value, 3) if isinstance(value, float) else value
                      for name, value in result.items()}), flush=True)


@contextlib.contextmanager
def run_recorder(cluster: LocalCluster, core: int, destination: str) -> Iterator[None]:
    command = ["taskset", "-c", core, cluster.vmesh, "recorder", "--dir", cluster.directory]
    command += ["--destination", destination, "--metrics-address", METRICS_ADDRESS]
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("destinations", nargs="+", help="each catch-up gets a new one below these")
    parser.add_argument("--vmesh", type=Path, default=Path("build/vmesh"))
    parser.add_argument("--channels", type=int, default=12)
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    *other_cores, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    total_count = options.channels * options.duration_s * SEGMENTS_PER_S
    with create_cluster(options.vmesh.resolve()) as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "up", "--cabinets", 3, "--nodes-per-cabinet", 1,
                            "--node-option", "uplink_mbps=100000")
        channels = [cluster.run_command("channel", "create", f"match{index}", "--ladder", LADDER,
                                        "--record", "true") for index in range(options.channels)]
        for channel in channels:
            command = [cluster.vmesh, "publish", channel["channel"], "--dir", cluster.directory]
            command += ["--key", channel["stream_key"], "--frames", 30 * options.duration_s]
            command += ["--bitrate", 6_000_000, "--fps", 30]
            publisher = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
            stack.enter_context(publisher)
        with run_recorder(cluster, core, f"{options.destinations[0]}/live"):
            first = wait_for_segments(total_count / 5)
            print_result("live", options.destinations[0], first, wait_for_segments(total_count))
        for index in range(options.repeats):
            for destination in options.destinations:
                with run_recorder(cluster, core, f"{destination}/catch-up-{index}"):
                    first = wait_for_segments(1)
                    print_result("catch_up", destination, first, wait_for_segments(total_count))


if __name__ == "__main__":
    main()
