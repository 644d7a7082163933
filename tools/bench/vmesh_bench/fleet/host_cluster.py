"""The processes of a fleet that run on this host."""

import contextlib
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..cluster import Cluster
from ..commands import run_command
from ..common import BenchError, Json, write_json
from ..local_cluster import STOP_TIMEOUT_S, LocalCluster, create_node_options, has_exited
from ..recorder import Recorder

READY_TIMEOUT_S = 120
EVIDENCE_PREFIX = "/dev/shm/vmesh-evidence-"


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {format_toml_value(v)}" for k, v in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def format_etcd_url(member: Json, port_name: str) -> str:
    return f"https://{member['host']}:{member[port_name]}"


def create_etcd_argv(member: Json, members: list[Json], credentials: Path) -> list[str]:
    client_url, peer_url = (format_etcd_url(member, name) for name in ("client_port", "peer_port"))
    peers = ",".join(f"{item['id']}={format_etcd_url(item, 'peer_port')}" for item in members)
    argv = ["etcd", "--name", member["id"], "--data-dir", member["data_directory"], "--pre-vote"]
    argv += ["--listen-client-urls", client_url, "--advertise-client-urls", client_url]
    argv += ["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]
    argv += ["--initial-cluster", peers, "--logger", "zap"]
    for prefix in ("--", "--peer-"):
        argv += [f"{prefix}client-cert-auth", f"{prefix}trusted-ca-file={credentials}/etcd-ca.pem"]
        argv += [f"{prefix}{name}-file={credentials}/etcd-identity.pem" for name in ("cert", "key")]
    return argv


def find_evidence_file(pid: int) -> str | None:
    """Return the node's file in memory that a real power loss would erase."""
    for path in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(OSError):
            if (target := os.readlink(path)).startswith(EVIDENCE_PREFIX):
                return target
    return None


def kill_processes(directory: Path) -> None:
    """Kill each process that HostCluster started in `directory`, also in an earlier step."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError, ValueError):
            arguments = path.read_bytes().decode().split("\0")
            index = arguments.index("--data-dir" if arguments[0] == "etcd" else "--config")
            if (
                arguments[0] in ("vmesh", "etcd")
                and directory in Path(arguments[index + 1]).parents
            ):
                pids.append(int(path.parent.name))
                evidence_file = find_evidence_file(pids[-1])
                os.kill(pids[-1], signal.SIGKILL)
                if evidence_file:
                    os.unlink(evidence_file)
    deadline = time.monotonic() + STOP_TIMEOUT_S
    while not all(map(has_exited, pids)) and time.monotonic() < deadline:
        time.sleep(0.01)


class HostCluster(LocalCluster):
    """The processes of other hosts count as stopped, so that no signal or measurement has them."""

    def __init__(
        self, program_directory: Path, directory: Path, recorder: Recorder, address: str
    ) -> None:
        super().__init__(program_directory, directory)
        self.address, self._recorder = address, recorder
        self.own_ids: list[str] = []

    def write_configuration(self, scenario: Json, processes: list[Json]) -> None:
        self.directory.mkdir()
        shutil.copytree(
            self.program_directory / "admin-credentials", self.directory / "admin-credentials"
        )
        # Issuing a certificate may write to the authority, which other hosts may share.
        shutil.copytree(self.program_directory / "authority", self.directory / "authority")
        own = [item for item in processes if item["host"] == self.address]
        node_count = sum(item["role"] == "node" for item in own)
        options = create_node_options(scenario, self._recorder, node_count) if own else {}
        for process in own:
            self._configure_process(process, processes, options)
        write_json(self.directory / "cluster.json", {"processes": processes})

    def load_manifest(self) -> None:
        self.cluster = Cluster(self.directory / "cluster.json")
        processes = self.cluster.processes
        self.own_ids = [key for key, item in processes.items() if item["host"] == self.address]
        self.stopped_ids = {key for key, item in processes.items() if "pid" not in item}

    def list_own_nodes(self) -> list[Json]:
        return [item for item in self.cluster.nodes if item["host"] == self.address]

    def start_own_processes(self) -> None:
        """Records how long each node takes to become ready."""
        start_time = time.monotonic()
        self.start_processes(self.own_ids)

        def measure_start(node_id: str) -> float:
            try:
                self.wait_for_processes([node_id], "/readyz", READY_TIMEOUT_S, interval_s=0.2)
            except BenchError as error:
                self._recorder.record_invalid(f"not ready after {READY_TIMEOUT_S} s: {error}")
            process = self.cluster.processes[node_id]
            process["evidence_file"] = find_evidence_file(process["pid"])
            return time.monotonic() - start_time

        node_ids = [node["id"] for node in self.list_own_nodes()]
        with ThreadPoolExecutor(max(1, len(node_ids))) as executor:
            durations_s = list(executor.map(measure_start, node_ids))
        self._recorder.write_record("phase", name="node_ready", durations_s=durations_s)
        processes = list(self.cluster.processes.values())
        write_json(self.directory / "cluster.json", {"processes": processes})

    def stop(self) -> None:
        kill_processes(self.directory)
        for child in self._children:
            child.wait()
        self.cpu_groups.remove_all()

    def _configure_process(self, process: Json, processes: list[Json], node_options: Json) -> None:
        directory = self.directory / process["id"]
        role, credentials = process["role"], directory / "credentials"
        directory.mkdir()
        # etcd cannot bind a source address, so on one machine its connections come from 127.0.0.1.
        argv = ["vmesh", "credentials", "issue", role, process["id"], "--out", str(credentials)]
        argv += ["--authority", str(self.directory / "authority")]
        run_command(argv + ["--host", process["host"], "--host", "127.0.0.1"])
        process["data_directory"] = str(directory / "data")
        members = [item for item in processes if item["role"] == "etcd"]
        if role == "etcd":
            process["argv"] = create_etcd_argv(process, members, credentials)
            return
        settings = {key: value for key, value in process.items() if key != "role"} | {
            "credentials_directory": str(credentials),
            "log_file": str(directory / "log.jsonl"),
            "allow_fault_injection": True,
        }
        process["argv"] = ["vmesh", role, "--config", str(directory / f"{role}.toml")]
        if role == "node":
            settings["controllers"] = [
                {key: item[key] for key in ("id", "host", "peer_port")}
                for item in processes
                if item["role"] == "controller"
            ]
            # The viewers check no certificate, so the node's own serves for HTTPS.
            for key in ("https_certificate_file", "https_private_key_file"):
                settings[key] = str(credentials / "identity.pem")
            process["argv"] += [f"--set={key}={value}" for key, value in node_options.items()]
        else:
            settings["etcd_endpoints"] = [format_etcd_url(item, "client_port") for item in members]
        lines = (f"{key} = {format_toml_value(value)}\n" for key, value in settings.items())
        (directory / f"{role}.toml").write_text("".join(lines))
