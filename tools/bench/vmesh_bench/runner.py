"""Runs one scenario and writes its history. Cleans up after any outcome."""

import contextlib
import os
import platform
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .auditor import Auditor, record_log_events
from .cluster import Cluster
from .common import BenchError, Json, StopSignalError, write_json
from .fault_runner import FaultRunner
from .generators import Generators
from .link_emulator import set_loopback_mtu
from .local_cluster import LocalCluster, create_node_options
from .local_faults import LocalFaults
from .node_costs import read_process_counters
from .plan import Shard, create_plans
from .recorder import Recorder
from .schedule import Schedule, create_schedule
from .subject import Subject
from .targets import TargetResolver
from .usage import METRICS_INTERVAL_S, OVERLOAD_METRICS_INTERVAL_S, UsageSampler

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
CONGESTION_CONTROL_PATH = Path("/proc/sys/net/ipv4/tcp_congestion_control")
MAX_KEPT_LOG_BYTES = 256 << 20
RECORDED_CHANNEL_KEYS = (
    "fps",
    "ladder_kbps",
    "encode_cores",
    "retention_s",
    "priority",
    "transcoding",
    "start_s",
    "end_s",
)


@dataclass(frozen=True)
class RunOptions:
    output_directory: Path
    program_directory: Path  # Holds vmesh, vmesh-load and vmesh-link.
    manifest_path: Path | None = None  # multi_host only, as are the next two.
    shard: Shard = Shard()
    start_unix_s: float | None = None
    has_fifo_uplinks: bool = True  # single_machine only.


def describe_hardware() -> Json:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    models = [line.partition(":")[2].strip() for line in lines if line.startswith("model name")]
    return {
        "cpu": models[0] if models else platform.machine(),
        "cores": len(os.sched_getaffinity(0)),
        "memory_gib": round(os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30),
        "kernel": platform.release(),
        "tcp_congestion_control": CONGESTION_CONTROL_PATH.read_text().strip(),
        "load_average_before": round(os.getloadavg()[0], 1),
    }


def print_progress(message: str) -> None:
    print(f"vmesh-bench: {message}", file=sys.stderr, flush=True)


def raise_interrupt(signal_number: int, _: object) -> None:
    ignore_stop_signals()
    raise StopSignalError(f"interrupted by {signal.Signals(signal_number).name}")


def ignore_stop_signals() -> None:
    """Keeps a signal from interrupting the cleanup."""
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: None)


def describe_run(cluster: Cluster, schedule: Schedule) -> Json:
    """Return the processes and the channels, for the record "run"."""
    return {
        "processes": [
            {key: process[key] for key in ("id", "role", "cabinet", "host")}
            for process in cluster.processes.values()
        ],
        "channels": [
            {"name": item.name, "renditions": item.get_rendition_names()}
            | {key: item.group[key] for key in RECORDED_CHANNEL_KEYS}
            | {"reference": item.reference}
            for item in schedule.channels
        ],
    }


def start_threads(
    threads: list[threading.Thread], recorder: Recorder, stack: contextlib.ExitStack
) -> None:
    """`stack` stops the recorder, and joins the threads."""
    for thread in threads:
        thread.start()
        stack.callback(thread.join)
        stack.callback(recorder.stop_event.set)


@contextlib.contextmanager
def record_failures(recorder: Recorder) -> Iterator[contextlib.ExitStack]:
    """A failure or a stop signal makes the run invalid. No signal interrupts the cleanup."""
    try:
        for signal_number in STOP_SIGNALS:
            signal.signal(signal_number, raise_interrupt)
        with contextlib.ExitStack() as stack:
            try:
                yield stack
            finally:
                ignore_stop_signals()
    except (BenchError, OSError) as error:
        recorder.record_invalid(str(error))
    finally:
        for signal_number in STOP_SIGNALS:
            signal.signal(signal_number, signal.SIG_DFL)


class Runner:
    def __init__(self, scenario: Json, options: RunOptions) -> None:
        self._scenario, self._options = scenario, options
        self._history_directory = options.output_directory / "history"
        for name in ("history", "logs"):
            shutil.rmtree(options.output_directory / name, ignore_errors=True)
        self._history_directory.mkdir(parents=True)
        self._recorder = Recorder(self._history_directory / f"{options.shard.index}-runner.jsonl")
        self._local: LocalCluster | None = None
        self._local_faults: LocalFaults | None = None
        self._subject: Subject | None = None
        self._counter_times_s = [scenario["duration_s"] / 2, scenario["duration_s"] - 0.3]

    def run(self) -> None:
        """A failure of the harness is recorded in the history, and makes the run invalid."""
        write_json(self._options.output_directory / "scenario.json", self._scenario)
        self._recorder.write_record("hardware", **describe_hardware())
        with record_failures(self._recorder) as stack:
            directory = stack.enter_context(tempfile.TemporaryDirectory("-vmesh-bench"))
            cluster = stack.enter_context(self._open_cluster(Path(directory)))
            self._run_load(cluster, Path(directory), stack)

    @contextlib.contextmanager
    def _open_cluster(self, directory: Path) -> Iterator[Cluster]:
        if self._options.manifest_path:
            self._recorder.record_emulation("topology: not applied; the cluster is used as it is")
            yield Cluster(self._options.manifest_path)
            return
        print_progress(f"starting {sum(self._scenario['topology']['cabinets'])} nodes")
        local = LocalCluster(self._options.program_directory, directory / "cluster")
        self._local = local
        try:
            set_loopback_mtu(self._scenario)
            if self._scenario["subject"]:
                self._subject = Subject(self._scenario, local, self._recorder)
            topology = self._scenario["topology"]
            node_count = sum(topology["cabinets"])
            local.start(topology, create_node_options(self._scenario, self._recorder, node_count))
            endpoints = list(local.cluster.processes.values())
            if self._subject:
                endpoints = self._subject.list_link_endpoints()
            self._local_faults = LocalFaults(
                local, self._scenario, self._recorder, self._options.has_fifo_uplinks, endpoints
            )
            self._local_faults.apply_topology()
            yield local.cluster
        finally:
            ignore_stop_signals()
            try:
                if self._local_faults:
                    self._local_faults.links.stop()
            finally:
                local.stop()
            self._keep_logs(local)
        record_log_events(local, self._recorder)

    def _keep_logs(self, local: LocalCluster) -> None:
        paths = [*local.directory.glob("*/output.log"), *local.directory.glob("*/log*.jsonl")]
        remaining_bytes = MAX_KEPT_LOG_BYTES
        for path in paths:
            if 0 < (size := path.stat().st_size) <= remaining_bytes:
                remaining_bytes -= size
                destination = self._options.output_directory / "logs" / path.parent.name
                destination.mkdir(parents=True, exist_ok=True)
                shutil.copy(path, destination)

    def _create_channels(self, cluster: Cluster, schedule: Schedule) -> dict[str, str]:
        shard = self._options.shard
        channels = schedule.channels[shard.index :: shard.count]
        print_progress(f"creating {len(channels)} channels")
        if self._subject:
            return self._subject.create_channels(channels)
        keys, durations_s = cluster.create_channels(channels)
        self._recorder.write_record("phase", name="channel_created", durations_s=durations_s)
        return keys

    def _run_load(self, cluster: Cluster, directory: Path, stack: contextlib.ExitStack) -> None:
        scenario, options, recorder = self._scenario, self._options, self._recorder
        # An existing cluster may still have the channels of an earlier run.
        suffix = "" if self._local else f"-{int(options.start_unix_s or time.time())}"
        schedule = create_schedule(scenario, suffix)
        keys = self._create_channels(cluster, schedule)
        if not self._local:
            stack.callback(cluster.delete_channels, list(keys))
        plans = create_plans(scenario, schedule, keys, options.shard)
        setup_s = 1.5 + len(plans) * (0.05 + len(schedule.channels) * 5e-5)
        start_unix_s = options.start_unix_s or time.time() + setup_s
        if start_unix_s < time.time() + 1:
            raise BenchError(f"--start-time={start_unix_s} passed before the channels were created")
        recorder.set_start_time(start_unix_s)
        recorder.write_record(
            "run",
            start_unix_s=start_unix_s,
            shard_index=options.shard.index,
            shard_count=options.shard.count,
            process_count=len(plans),
            **describe_run(cluster, schedule),
        )
        program = options.program_directory / "vmesh-load"
        generators = Generators(program, directory, recorder, stack)
        for index, plan in enumerate(plans):
            history_path = self._history_directory / f"{options.shard.index}-load-{index}.jsonl"
            nodes = self._subject.select_nodes(plan) if self._subject else {"nodes": cluster.nodes}
            generators.start_process(plan | nodes, history_path)
        if self._local:
            pids = [process.pid for process in generators.processes]
            subject_id = self._subject.node_id if self._subject else None
            interval_s = OVERLOAD_METRICS_INTERVAL_S if scenario["overload"] else METRICS_INTERVAL_S
            sampler = UsageSampler(
                self._local, recorder, pids, subject_id=subject_id, metrics_interval_s=interval_s
            )
            start_threads(sampler.threads, recorder, stack)
        if options.shard.index == 0:
            self._start_threads(cluster, schedule, generators.traffic_paths, stack)
        print_progress(f"running {scenario['duration_s']} s of load in {len(plans)} processes")
        end_s = scenario["duration_s"] + scenario["drain_s"]
        generators.wait_for_exit(end_s, self._record_node_counters)
        for process_id in self._local.list_unexpected_exits() if self._local else []:
            recorder.write_record("unexpected_exit", process=process_id)

    def _start_threads(
        self,
        cluster: Cluster,
        schedule: Schedule,
        traffic_paths: list[Path],
        stack: contextlib.ExitStack,
    ) -> None:
        names = [channel.name for channel in schedule.channels]
        auditor = Auditor(self._scenario, cluster, names, self._recorder)
        resolver = TargetResolver(cluster, auditor.get_states, traffic_paths)
        faults = FaultRunner(
            self._scenario, schedule, cluster, resolver, self._recorder, self._local_faults
        )
        start_threads([auditor.thread, *faults.threads], self._recorder, stack)

    def _record_node_counters(self) -> None:
        times_s = self._counter_times_s
        if self._local and times_s and self._recorder.get_time() >= times_s[0]:
            times_s.pop(0)
            counters: Counter[str] = Counter()
            for node in self._local.cluster.nodes:
                counters.update(read_process_counters(self._local.get_pid(node["id"])))
            self._recorder.write_record("node_counters", counters=counters)
