"""Samples how one host spends its cores, its network interface and its disks."""

import contextlib
import math
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from operator import add
from pathlib import Path

from .cluster import Cluster
from .common import BenchError, Json
from .local_cluster import LocalCluster
from .recorder import Recorder

THREAD_INTERVAL_S, METRICS_INTERVAL_S = 2, 10
# On one machine, the level of packets at capacity is found within a short ramp.
OVERLOAD_METRICS_INTERVAL_S = 4
# Each further such number of processes lengthens those intervals.
PROCESSES_PER_INTERVAL = 100
MAX_CONCURRENT_REQUESTS = 8
CPU_NAMES = {f"cpu{index}" for index in os.sched_getaffinity(0)}
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_NAMES = (
    "vmesh_peer_sent_packets_total",
    "vmesh_peer_sent_bytes_total",
    "vmesh_peer_received_bytes_total",
    "vmesh_viewer_bytes_total",
    "vmesh_peer_sent_messages_total",
    "vmesh_peer_packet_causes_total",
    "vmesh_congestion_delay_seconds",
    "vmesh_peer_lost_packets_total",
    "vmesh_peer_handshakes_total",
    "vmesh_peer_dropped_messages_total",
    "vmesh_peer_connections",
    "vmesh_viewer_connections",
    "vmesh_subscribed_renditions",
    "vmesh_primaries",
    "vmesh_replicas",
    "vmesh_cpu_overloaded",
    "vmesh_paused_renditions",
    "vmesh_congestion_delay_seconds",
    "vmesh_peer_packet_causes_total",
    "vmesh_overload_level",
    "vmesh_overload_shed_total",
)


def read_lines(path: str | Path) -> list[str]:
    """Return nothing if the process or thread has exited."""
    try:
        return Path(path).read_text().splitlines()
    except OSError:
        return []


def read_host_counters(interface: str) -> Counter[str]:
    """Times are in ms, on the cores that the run may use."""
    counters: Counter[str] = Counter()
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    for name, *ticks in map(str.split, read_lines("/proc/stat")):
        if name in CPU_NAMES:
            counters.update({key: int(count) * tick_ms for key, count in zip(CPU_FIELDS, ticks)})
    for line in read_lines("/proc/net/dev"):
        name, _, fields = line.partition(":")
        if name.strip() == interface:
            counters["sent_kib"] = int(fields.split()[8]) // 1024
            counters["sent_packets"] = int(fields.split()[9])
    names, values = (line.split() for line in read_lines("/proc/net/snmp") if line[:4] == "Udp:")
    counters["udp_drops"] = int(values[names.index("RcvbufErrors")])
    return counters


def list_pids(process_name: str) -> list[int]:
    paths = Path("/proc").glob("[0-9]*/comm")
    return [int(path.parent.name) for path in paths if read_lines(path) == [process_name]]


class ThreadMeter:
    def __init__(self) -> None:
        self._counters: dict[str, list[int]] = {}  # By thread id.

    def measure_changes(self, classes: dict[int, str]) -> dict[str, list[int]]:
        """Return the ms on a core, ms waiting for one, wakeups, and one thread's most ms.

        `classes` names each pid. The threads of the class "node" count under their own names."""
        previous, self._counters = self._counters, {}
        totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
        for pid, process_class in classes.items():
            with contextlib.suppress(OSError, IndexError):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    directory = f"/proc/{pid}/task/{thread_id}"
                    counters = list(map(int, read_lines(f"{directory}/schedstat")[0].split()))
                    self._counters[thread_id] = counters
                    name = process_class
                    if process_class == "node":
                        is_main = thread_id == str(pid)
                        name = "node " + ("main" if is_main else read_lines(f"{directory}/comm")[0])
                    changes = [a - b for a, b in zip(counters, previous.get(thread_id, [0] * 3))]
                    total = totals[name]
                    totals[name] = [*map(add, total, changes), max(total[3], changes[0])]
        units = 10**6, 10**6, 1, 10**6
        return {name: [round(a / b) for a, b in zip(item, units)] for name, item in totals.items()}


class MetricMeter:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._counters: dict[tuple[int, str], float] = {}  # By pid and series.
        self._times: dict[int, float] = {}  # Of the last answer, by pid.
        self._start_time = time.monotonic()
        self.node_s = 0.0  # The sum over nodes of the time that the last changes cover.

    def _read_metrics(self, node: Json) -> tuple[str, float]:
        """Return an empty text if `node` does not answer."""
        try:
            return self._cluster.send_request(node["id"], "/metrics"), time.monotonic()
        except BenchError:
            return "", 0

    def measure_changes(self, nodes: list[Json]) -> dict[str, float]:
        """Return the nodes' sum of each gauge, and of each counter's change since the last call."""
        totals: dict[str, float] = defaultdict(float)
        with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as executor:
            answers = list(executor.map(self._read_metrics, nodes))
        self.node_s = 0
        for node, (text, answer_time) in zip(nodes, answers):
            if text:
                self.node_s += answer_time - self._times.get(node["pid"], self._start_time)
                self._times[node["pid"]] = answer_time
                for series, _, value in (line.rpartition(" ") for line in text.splitlines()):
                    if (name := series.partition("{")[0]) in METRIC_NAMES:
                        totals[series] += float(value)
                        if name.endswith("_total"):
                            totals[series] -= self._counters.get((node["pid"], series), 0)
                            self._counters[node["pid"], series] = float(value)
        return {
            series: round(value, 3 if "_seconds" in series else None)
            for series, value in totals.items()
            if value
        }


class UsageSampler:
    """Records the change of each counter on its threads, until the recorder stops."""

    def __init__(
        self,
        local: LocalCluster,
        recorder: Recorder,
        generator_pids: list[int],
        host: str = "localhost",
        interface: str | None = None,
        tunnel_process: str | None = None,
        subject_id: str | None = None,
        metrics_interval_s: int = METRICS_INTERVAL_S,
    ) -> None:
        self._metrics_interval_s = metrics_interval_s
        self._local, self._host, self._recorder = local, host, recorder
        self._interface, self._subject_id = interface or "lo", subject_id
        self._other_classes = dict.fromkeys(generator_pids, "vmesh-load")
        self._other_classes[os.getpid()] = "vmesh-bench"
        if tunnel_process:
            self._other_classes |= dict.fromkeys(list_pids(tunnel_process), "tunnel")
        self._interval_factor = 1 + len(self._list_running_processes()) // PROCESSES_PER_INTERVAL
        tasks = [self._record_resources, self._record_usage, self._record_metrics]
        tasks += [self._record_subject] if subject_id else []
        self.threads = [threading.Thread(target=task, daemon=True) for task in tasks]

    def _wait_for_multiples(self, interval_s: int) -> Iterator[tuple[int, float]]:
        """Yield each multiple of `interval_s` when it is due, and the time since the last one."""
        previous_s = self._recorder.get_time()
        second = (math.floor(previous_s) // interval_s + 1) * interval_s
        while self._recorder.wait_until(second):
            time_s = self._recorder.get_time()
            yield second, round(time_s - previous_s, 3)
            previous_s = time_s
            second = (
                max(second, math.floor(self._recorder.get_time())) // interval_s + 1
            ) * interval_s

    def _list_running_processes(self) -> list[Json]:
        processes = self._local.cluster.processes
        return [processes[item] for item in processes.keys() - self._local.stopped_ids]

    def _record_resources(self) -> None:
        for second, _ in self._wait_for_multiples(1):
            resources = self._local.measure_resources()
            self._recorder.write_record("resources", second=second, **resources)

    def _record_usage(self) -> None:
        meter = ThreadMeter()

        def measure_threads() -> dict[str, list[int]]:
            classes = {item["pid"]: item["role"] for item in self._list_running_processes()}
            return meter.measure_changes(classes | self._other_classes)

        previous = read_host_counters(self._interface)
        measure_threads()
        for second, duration_s in self._wait_for_multiples(
            THREAD_INTERVAL_S * self._interval_factor
        ):
            counters = read_host_counters(self._interface)
            changes = {name: count - previous[name] for name, count in counters.items()}
            sample = {"time_s": second, "host": self._host, "duration_s": duration_s}
            self._recorder.write_record("usage", threads=measure_threads(), **sample, **changes)
            previous = counters

    def _record_metrics(self) -> None:
        cluster, meter = self._local.cluster, MetricMeter(self._local.cluster)
        for second, duration_s in self._wait_for_multiples(
            self._metrics_interval_s * self._interval_factor
        ):
            node_ids = set(cluster.list_healthy_ids("node"))
            nodes = [item for item in self._list_running_processes() if item["id"] in node_ids]
            values = meter.measure_changes(nodes)
            sample = {"time_s": second, "duration_s": duration_s, "node_s": round(meter.node_s, 2)}
            self._recorder.write_record("metrics", values=values, **sample)

    def _record_subject(self) -> None:
        thread_meter, metric_meter = ThreadMeter(), MetricMeter(self._local.cluster)
        node = self._local.cluster.processes[str(self._subject_id)]
        for second, duration_s in self._wait_for_multiples(THREAD_INTERVAL_S):
            threads = thread_meter.measure_changes({node["pid"]: "node"})
            sample = {"time_s": second, "duration_s": duration_s, "threads": threads}
            self._recorder.write_record(
                "subject", metrics=metric_meter.measure_changes([node]), **sample
            )


def average_metrics(records: list[Json]) -> dict[str, float]:
    """Return the hosts' sum of each gauge, and of each counter's rate, averaged over time."""
    sample_count = len({item["time_s"] for item in records})
    totals: dict[str, float] = defaultdict(float)
    for item in records:
        for name, value in item["values"].items():
            totals[name] += value / sample_count / (item["duration_s"] if "_total" in name else 1)
    return dict(sorted(totals.items()))
