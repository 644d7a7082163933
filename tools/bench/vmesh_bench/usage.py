"""Samples how one host spends its cores, its network interface and its disks."""

import contextlib
import os
import threading
from collections import Counter, defaultdict
from operator import add
from pathlib import Path

from .common import BenchError, Json
from .local_cluster import LocalCluster
from .recorder import Recorder

INTERVAL_S = 2
METRICS_INTERVAL_S = 10
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_NAMES = (
    "vmesh_peer_sent_packets_total",
    "vmesh_peer_sent_bytes_total",
    "vmesh_peer_sent_messages_total",
    "vmesh_peer_lost_packets_total",
    "vmesh_peer_handshakes_total",
    "vmesh_peer_dropped_messages_total",
    "vmesh_peer_connections",
    "vmesh_viewer_connections",
    "vmesh_subscribed_renditions",
    "vmesh_primaries",
    "vmesh_cpu_overloaded",
    "vmesh_paused_renditions",
)


def read_lines(path: str | Path) -> list[str]:
    """Return nothing if the process or thread has exited."""
    try:
        return Path(path).read_text().splitlines()
    except OSError:
        return []


def read_host_counters(interface: str) -> Counter[str]:
    """Times are in ms."""
    ticks = map(int, read_lines("/proc/stat")[0].split()[1:])
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    counters = Counter({name: count * tick_ms for name, count in zip(CPU_FIELDS, ticks)})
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


class UsageSampler:
    """Records the change of each counter on its own thread, until the recorder stops."""

    def __init__(
        self,
        local: LocalCluster,
        host: str,
        recorder: Recorder,
        generator_pids: list[int],
        interface: str | None,
        tunnel_process: str | None,
    ) -> None:
        self._local, self._host, self._recorder = local, host, recorder
        self._interface = interface or "lo"
        self._other_classes = dict.fromkeys(generator_pids, "vmesh-load")
        self._other_classes[os.getpid()] = "vmesh-bench"
        if tunnel_process:
            self._other_classes |= dict.fromkeys(list_pids(tunnel_process), "tunnel")
        self._thread_counters: dict[str, list[int]] = {}  # By thread id.
        self._metric_counters: dict[tuple[int, str], float] = {}  # By pid and series.
        self.thread = threading.Thread(target=self._record_samples, daemon=True)

    def _record_samples(self) -> None:
        previous, previous_s = read_host_counters(self._interface), self._recorder.get_time()
        self._measure_threads()
        while self._recorder.wait_until(second := (previous_s // INTERVAL_S + 1) * INTERVAL_S):
            counters, time_s = read_host_counters(self._interface), self._recorder.get_time()
            self._recorder.write_record(
                "usage",
                host=self._host,
                duration_s=round(time_s - previous_s, 3),
                threads=self._measure_threads(),
                **{name: count - previous[name] for name, count in counters.items()},
            )
            self._recorder.write_record(
                "resources", time_s=second, **self._local.measure_resources()
            )
            if second % METRICS_INTERVAL_S == 0:
                self._recorder.write_record(
                    "metrics", time_s=second, values=self._measure_metrics()
                )
            previous, previous_s = counters, max(time_s, second)

    def _list_running_processes(self) -> list[Json]:
        processes = self._local.cluster.processes
        return [processes[item] for item in processes.keys() - self._local.stopped_ids]

    def _measure_threads(self) -> dict[str, list[int]]:
        """Return, per class of thread: ms on a core, ms waiting for one, wakeups, the most ms."""
        classes = {item["pid"]: item["role"] for item in self._list_running_processes()}
        previous, self._thread_counters = self._thread_counters, {}
        totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0, 0])
        for pid, process_class in (classes | self._other_classes).items():
            with contextlib.suppress(OSError, IndexError):
                for thread_id in os.listdir(f"/proc/{pid}/task"):
                    directory = f"/proc/{pid}/task/{thread_id}"
                    counters = list(map(int, read_lines(f"{directory}/schedstat")[0].split()))
                    self._thread_counters[thread_id] = counters
                    name = process_class
                    if process_class == "node":
                        is_main = thread_id == str(pid)
                        name = "vmesh-main" if is_main else read_lines(f"{directory}/comm")[0]
                    changes = [a - b for a, b in zip(counters, previous.get(thread_id, [0] * 3))]
                    total = totals[name]
                    totals[name] = [*map(add, total, changes), max(total[3], changes[0])]
        units = 10**6, 10**6, 1, 10**6
        return {name: [round(a / b) for a, b in zip(item, units)] for name, item in totals.items()}

    def _measure_metrics(self) -> dict[str, float]:
        """Return the nodes' sum of each gauge, and of each counter's change since the last call."""
        totals: dict[str, float] = defaultdict(float)
        impaired_ids = {item for ids in list(self._local.cluster.impaired.values()) for item in ids}
        for node in self._list_running_processes():
            if node["role"] != "node" or node["id"] in impaired_ids:
                continue
            with contextlib.suppress(BenchError):
                text = self._local.cluster.send_request(node["id"], "/metrics", timeout_s=0.5)
                for series, _, value in (line.rpartition(" ") for line in text.splitlines()):
                    if (name := series.partition("{")[0]) in METRIC_NAMES:
                        totals[series] += float(value)
                        if name.endswith("_total"):
                            totals[series] -= self._metric_counters.get((node["pid"], series), 0)
                            self._metric_counters[node["pid"], series] = float(value)
        return {series: round(value) for series, value in totals.items() if value}
