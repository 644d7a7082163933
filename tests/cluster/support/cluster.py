"""Controls a local cluster through the vmesh command, signals and nftables."""

import contextlib
import json
import os
import re
import ssl
import subprocess
from pathlib import Path
from typing import NamedTuple

from support.segment_files import read_segment_files
from support.viewer import fetch_public_route, fetch_url
from support.waiting import wait_until

BITRATES = {"source": 0, "720p": 96_000, "360p": 48_000}
LADDER = ",".join(f"{name}:{bitrate}:1000" for name, bitrate in BITRATES.items() if bitrate)
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|FATAL): \w+Sanitizer|runtime error:")
COMMAND_TIMEOUT_S = 180


class Channel(NamedTuple):
    name: str
    stream_key: str
    srt_stream_id: str = ""
    srt_passphrase: str = ""


def create_tls_context(authority_file, identity_file=None):
    context = ssl.create_default_context(cafile=authority_file)
    if identity_file:
        context.load_cert_chain(identity_file)
    return context


def list_descendants(pid):
    output = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout
    children = map(int, output.split())
    return [entry for child in children for entry in [child, *list_descendants(child)]]


class Vmesh:
    """Runs the program. Sanitizer reports of it and its descendants go to `report_directory`."""

    def __init__(self, path, report_directory):
        self.path, self.report_directory = path, report_directory
        self.environment = dict(os.environ)
        for sanitizer in ("ASAN", "UBSAN", "TSAN"):
            self.environment[f"{sanitizer}_OPTIONS"] = f"log_path={report_directory}/sanitizer"
        self.children = []

    def start_command(self, *arguments):
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        command = [self.path, *map(str, arguments)]
        self.children.append(subprocess.Popen(command, env=self.environment, **pipes))
        return self.children[-1]

    def wait_for_command(self, child, expected_status=0):
        """Return stdout, or stderr if `expected_status` is not 0."""
        stdout, stderr = child.communicate(timeout=COMMAND_TIMEOUT_S)
        assert not SANITIZER_REPORT.search(stderr), stderr
        assert child.returncode == expected_status, f"{child.args}\n{stdout}\n{stderr}"
        return stderr if expected_status else stdout

    def run_command(self, *arguments, expected_status=0):
        return self.wait_for_command(self.start_command(*arguments), expected_status)

    def stop_commands(self):
        for child in self.children:
            child.terminate()
            try:
                child.wait(COMMAND_TIMEOUT_S)
            finally:
                child.kill()

    def check_sanitizer_reports(self):
        """UBSan, when linked with ASan, ignores log_path and writes to output.log."""
        for pattern in ("sanitizer.*", "*/*/output.log"):
            for path in self.report_directory.glob(pattern):
                text = path.read_text(errors="replace")
                assert not SANITIZER_REPORT.search(text), f"{path}:\n{text[:8000]}"


class Cluster:
    """A process is its entry in cluster.json."""

    def __init__(self, vmesh, directory):
        self.vmesh, self.directory = vmesh, directory
        self.ladder = LADDER  # Of the channels that create_channel creates.

    def run_command(self, *arguments, **options):
        return self.vmesh.run_command(*arguments, "--dir", self.directory, **options)

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def start(self, *options, cabinet_sizes="1,1,1,1,1,1"):
        self.run_command("cluster", "up", "--cabinet-sizes", cabinet_sizes, *options)
        return self

    def stop(self):
        self.run_command("cluster", "down")

    @property
    def processes(self):
        return json.loads((self.directory / "cluster.json").read_text())["processes"]

    @property
    def nodes(self):
        return [process for process in self.processes if process["role"] == "node"]

    def get_process(self, process_id):
        return {process["id"]: process for process in self.processes}[process_id]

    def get_cabinet(self, process_id):
        cabinet = self.get_process(process_id)["cabinet"]
        return [process for process in self.processes if process["cabinet"] == cabinet]

    def get_process_states(self):
        status = self.run_json_command("cluster", "status")
        return {process["id"]: process["state"] for process in status["processes"]}

    def create_channel(self, name):
        options = ("--divergent", "--ladder", self.ladder)
        result = self.run_json_command("channel", "create", name, *options)
        return Channel(result["channel"], result["stream_key"])

    def show_channel(self, name):
        return self.run_json_command("channel", "show", name)

    def get_role_holder(self, channel, role):
        """`role` is ingest, replica, or primary (of 720p)."""

        def find_holder():
            state = self.show_channel(channel.name)
            holders = dict(ingest=state["ingest"], replica=state["replicas"][0])
            return holders.get(role, state["renditions"]["720p"]["primary"])

        return wait_until(find_holder, f"a holder of role={role} in channel {channel.name}")

    def get_replicas(self, channel):
        state = self.show_channel(channel.name)
        return [self.get_process(node_id) for node_id in state["replicas"]]

    def wait_for_active_replicas(self, channel):
        def are_active():
            states = self.show_channel(channel.name)["replica_states"]
            return all(state.get("state") == "active" for state in states.values())

        wait_until(are_active, f"three active replicas of channel {channel.name}")

    def read_segment_files(self, node):
        return read_segment_files(Path(node["data_directory"]))

    def read_events(self, process_id, event):
        lines = (self.directory / process_id / "log.jsonl").read_text().split("\n")[:-1]
        return [entry for entry in map(json.loads, lines) if entry.get("event") == event]

    def read_last_output(self, process_id):
        paths = [self.directory / process_id / name for name in ("log.jsonl", "output.log")]
        return "".join(path.read_text(errors="replace")[-2000:] for path in paths if path.exists())

    def check_keys_are_secret(self, *keys):
        """No log, configuration or data file of the cluster holds a key."""
        for path in self.directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                assert not any(key.encode() in content for key in keys), path

    def fetch_admin(self, process, path, method="GET", body=None, credentials="admin-credentials"):
        """`credentials` is a directory, relative to that of the cluster."""
        directory = self.directory / credentials
        context = create_tls_context(directory / "ca.pem", directory / "identity.pem")
        url = f"https://{process['host']}:{process.get('admin_port', 9090)}{path}"
        return fetch_url(url, method, body, context=context)

    def fetch_metrics(self, node):
        response = fetch_public_route(node, "/metrics")
        assert response.status == 200
        return response.body.decode()

    def get_event_count(self, node, event):
        """Return the value of vmesh_events_total for `event`."""
        pattern = rf'^vmesh_events_total{{.*event="{event}".*}} (\S+)'
        return sum(map(float, re.findall(pattern, self.fetch_metrics(node), re.MULTILINE)))

    @contextlib.contextmanager
    def emulate_faults(self, nodes, **faults):
        """Apply `faults`, the body of POST /v1/faults, to `nodes` inside the block."""

        def post_faults(body):
            for node in nodes:
                assert self.fetch_admin(node, "/v1/faults", "POST", json.dumps(body)).status == 200

        post_faults(faults)
        yield
        post_faults({})

    @contextlib.contextmanager
    def inject_fault(self, fault, processes):
        """Apply partition, pause, kill or power-loss to a process or a cabinet in the block."""
        if fault == "partition":
            with drop_packets({process["host"] for process in processes}):
                yield
            return
        target = ["--node", processes[0]["id"]]
        if len(processes) > 1:
            target = ["--cabinet", processes[0]["cabinet"]]
        self.run_command("fault", fault, *target)
        yield
        self.run_command("fault", "heal", *target)


@contextlib.contextmanager
def drop_packets(hosts):
    """Drop every packet between `hosts` and other addresses in the test's network namespace."""
    commands = [
        "add table ip partition",
        "add set ip partition hosts { type ipv4_addr; elements = { %s }; }" % ", ".join(hosts),
        "add chain ip partition arrival { type filter hook prerouting priority 0; }",
        "add rule ip partition arrival ip saddr @hosts ip daddr != @hosts drop",
        "add rule ip partition arrival ip saddr != @hosts ip daddr @hosts drop",
    ]
    subprocess.run(["nft", "; ".join(commands)], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip partition"], check=True)
