"""Starts a cluster on this machine, and controls its processes."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster
from .commands import run_command
from .common import BenchError, Json
from .cpu_groups import CpuGroups
from .network import RUNNER_ADDRESS
from .recorder import Recorder

START_TIMEOUT_S = 600
STOP_TIMEOUT_S = 30
# Real encoding may take this share of the machine; above it, the cost is a timer.
MAX_ENCODER_SHARE = 0.6
UNLIMITED_UPLINK_MBPS = 1_000_000


def get_encoder_cores(scenario: Json) -> float:
    return float(sum(group["count"] * sum(group["encode_cores"]) for group in scenario["channels"]))


def create_node_options(scenario: Json, recorder: Recorder, node_count: int) -> Json:
    """`node_count` of the scenario's nodes run on this machine."""
    topology, machine_cores = scenario["topology"], len(os.sched_getaffinity(0))
    options = {
        "log_level": "debug",
        "cores": float(topology["node_cores"] or machine_cores),
        "uplink_mbps": max(topology["node_uplink_mbps"] or UNLIMITED_UPLINK_MBPS, 0.1),
    }
    if topology["node_storage_mib"]:
        options["storage_limit_mib"] = topology["node_storage_mib"]
        recorder.record_emulation("node_storage_mib: the node option storage_limit_mib")
    if node_count > 4 * machine_cores:
        options["http_threads"] = 1
    cores = get_encoder_cores(scenario) * node_count / sum(topology["cabinets"])
    if cores > MAX_ENCODER_SHARE * machine_cores:
        options["encoder_cost_mode"] = "timer"
        recorder.record_emulation(
            f"encode_cores: timers on modelled cores (encoder_cost_mode=timer), because the "
            f"channels need {cores:.1f} cores and the machine has {machine_cores}"
        )
    if scenario["subject"]:
        options |= dict.fromkeys(("https_certificate_file", "https_private_key_file"), '""')
    for option in topology["node_options"]:
        key, _, options[key] = option.partition("=")
    return options


def read_status(pid: int) -> dict[str, str]:
    """Return the fields of /proc/PID/status; none if the process does not exist."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return {}
    return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}


def read_cpu_seconds(pid: int) -> float:
    """Return the CPU time of a process; 0 if it does not exist."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


def has_exited(pid: int) -> bool:
    status = read_status(pid)
    return not status or (status["State"].startswith("Z") and status["Threads"] == "1")


class LocalCluster:
    """`cluster` is set once start() returns. Call stop() even if start() fails."""

    cluster: Cluster

    def __init__(self, program_directory: Path, directory: Path) -> None:
        self.program_directory, self.directory = program_directory, directory
        self.cpu_groups = CpuGroups()
        self.environments: dict[str, dict[str, str]] = {}  # Added to the next start of a process.
        self.stopped_ids: set[str] = set()
        self._vmesh = str(program_directory / "vmesh")
        self._children: list[subprocess.Popen[bytes]] = []

    def start(self, topology: Json, node_options: Json) -> None:
        """Uses the cabinets of `topology`, and its zones and regions if it has them."""
        arguments = ["--cabinet-sizes", ",".join(map(str, topology["cabinets"]))]
        for key in ("zones", "regions"):
            if numbers := topology.get(key):
                arguments += [f"--{key}", ",".join(map(str, numbers))]
        for key, value in node_options.items():
            arguments += ["--node-option", f"{key}={value}"]
        argv = [self._vmesh, "cluster", "up", "--dir", str(self.directory), *arguments]
        run_command(argv, timeout_s=START_TIMEOUT_S)
        self.cluster = Cluster(self.directory / "cluster.json", RUNNER_ADDRESS)

    def stop(self) -> None:
        if (self.directory / "cluster.json").exists():
            argv = [self._vmesh, "cluster", "down", "--dir", str(self.directory)]
            run_command(argv, timeout_s=START_TIMEOUT_S)
        for child in self._children:
            child.kill()
            child.wait()
        self.cpu_groups.remove_all()

    def get_pid(self, process_id: str) -> int:
        return int(self.cluster.processes[process_id]["pid"])

    def get_directory(self, process_id: str) -> Path:
        return Path(self.cluster.processes[process_id]["data_directory"]).parent

    def list_unexpected_exits(self) -> list[str]:
        running_ids = self.cluster.processes.keys() - self.stopped_ids
        return sorted(item for item in running_ids if has_exited(self.get_pid(item)))

    def send_signal(self, process_ids: list[str], signal_number: int) -> None:
        for process_id in set(process_ids) - self.stopped_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.get_pid(process_id), signal_number)

    def stop_processes(self, process_ids: list[str], signal_number: int) -> None:
        """Return once they have exited."""
        pids = [self.get_pid(item) for item in process_ids if item not in self.stopped_ids]
        self.send_signal(process_ids, signal_number)
        self.send_signal(process_ids, signal.SIGCONT)
        self.stopped_ids.update(process_ids)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while pids := [pid for pid in pids if not has_exited(pid)]:
            if time.monotonic() > deadline:
                raise BenchError(f"pids={pids} run {STOP_TIMEOUT_S} s after signal {signal_number}")
            time.sleep(0.005)

    def start_processes(self, process_ids: list[str]) -> None:
        for process_id in sorted(self.stopped_ids.intersection(process_ids)):
            process, directory = self.cluster.processes[process_id], self.get_directory(process_id)
            with (directory / "output.log").open("ab") as output:
                child = subprocess.Popen(
                    process["argv"],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    cwd=directory,
                    env=os.environ | self.environments.get(process_id, {}),
                    start_new_session=True,
                )
            self._children.append(child)
            process["pid"] = child.pid
            self.cpu_groups.add_process(process_id, child.pid)
            self.stopped_ids.discard(process_id)

    def wait_for_processes(
        self, process_ids: list[str], path: str, timeout_s: float, interval_s: float = 0.02
    ) -> None:
        """Wait until `path` answers 200 at each node and controller of `process_ids`."""
        deadline = time.monotonic() + timeout_s
        for process_id in process_ids:
            while self.cluster.processes[process_id]["role"] != "etcd":
                try:
                    self.cluster.send_request(process_id, path)
                    break
                except BenchError:
                    if time.monotonic() > deadline:
                        raise
                    time.sleep(interval_s)

    def measure_resources(self) -> Json:
        anonymous_kib = descriptor_count = 0
        for process_id in self.cluster.processes.keys() - self.stopped_ids:
            pid = self.get_pid(process_id)
            anonymous_kib += int(read_status(pid).get("RssAnon", "0").split()[0])
            with contextlib.suppress(OSError):
                descriptor_count += len(os.listdir(f"/proc/{pid}/fd"))
        node_ids = {node["id"] for node in self.cluster.nodes} - self.stopped_ids
        return {
            "anonymous_kib": anonymous_kib,
            "descriptor_count": descriptor_count,
            "node_cpu_s": sum(read_cpu_seconds(self.get_pid(item)) for item in node_ids),
        }


@contextlib.contextmanager
def open_cluster(
    program_directory: Path, cabinet_sizes: list[int], node_options: Json
) -> Iterator[LocalCluster]:
    """Yield a running cluster in a temporary directory."""
    with tempfile.TemporaryDirectory("-vmesh-bench") as directory:
        local = LocalCluster(program_directory, Path(directory) / "cluster")
        try:
            local.start({"cabinets": cabinet_sizes}, node_options)
            yield local
        finally:
            local.stop()
