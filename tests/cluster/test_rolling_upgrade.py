"""P34: the upgrade procedure of docs/runbook.md, under load and with the loss of a cabinet.

The earlier release is the program under test with max_protocol_level=1. To run the programs of
another commit with that setting instead, name their directory in VMESH_EARLIER_DIRECTORY.
"""

import os
import re
import select
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.api import Api
from support.cluster import Cluster, Vmesh
from support.cues import find_tags, parse_tagged_segments
from support.stream import Stream
from support.video import fetch_body
from support.viewer import fetch_public_route
from support.waiting import LIVENESS_TIMEOUT_S, wait_until

EARLIER_LEVEL, LATER_LEVEL = 1, 2
CABINETS = ("c1", "c2", "c3", "c4")
REFUSAL = re.compile(
    r"unsupported_protocol_level: the cluster has protocol_level=2, but version=\S+ supports at "
    r"most 1; `vmesh cluster finalize-upgrade` cannot be undone"
)


@pytest.fixture
def earlier_vmesh(vmesh):
    if "VMESH_SANITIZE:STRING=thread" in (vmesh.path.parent / "CMakeCache.txt").read_text():
        pytest.skip("takes over a minute, so it runs under one sanitizer only")
    directory = os.environ.get("VMESH_EARLIER_DIRECTORY", vmesh.path.parent)
    program = Vmesh(Path(directory).resolve() / "vmesh", vmesh.report_directory)
    yield program
    program.stop_commands()


def terminate_process(process):
    """As `systemctl stop`."""
    descriptor = os.pidfd_open(process["pid"])
    try:
        signal.pidfd_send_signal(descriptor, signal.SIGTERM)
        assert select.select([descriptor], [], [], LIVENESS_TIMEOUT_S)[0], process["id"]
    finally:
        os.close(descriptor)


def set_max_level(process, level):
    (path,) = Path(process["data_directory"]).parent.glob("*.toml")
    text = re.sub(r"(?m)^max_protocol_level.*\n", "", path.read_text())
    path.write_text(f"max_protocol_level = {level}\n{text}")


def read_data_files(node):
    paths = Path(node["data_directory"]).rglob("*")
    return {path: path.read_bytes() for path in paths if path.is_file()}


class Operator:
    """Runs the procedure's steps. After each, every stream must advance."""

    def __init__(self, cluster, earlier_vmesh, streams):
        self.cluster, self.streams = cluster, streams
        self.programs = {EARLIER_LEVEL: earlier_vmesh, LATER_LEVEL: cluster.vmesh}
        self.api = Api(cluster)
        self.lost_cabinet = None

    def list_processes(self, *cabinets):
        """Return the controllers, and then the nodes."""
        return [
            process
            for role in ("controller", "node")
            for process in self.cluster.processes
            if process["role"] == role and process["cabinet"] in cabinets
        ]

    def start_process(self, process, level):
        set_max_level(process, level)
        launcher = Cluster(self.programs[level], self.cluster.directory)
        launcher.run_command("fault", "heal", "--node", process["id"])
        pid = self.cluster.get_process(process["id"])["pid"]
        assert Path(f"/proc/{pid}/exe").resolve() == self.programs[level].path

    def install_level(self, cabinet, level):
        for process in self.list_processes(cabinet):
            terminate_process(process)
            self.start_process(process, level)
        self.wait_for_level(cabinet, level)

    def lose_cabinet(self, cabinet):
        self.cluster.run_command("fault", "power-loss", "--cabinet", cabinet)
        self.lost_cabinet = cabinet
        self.wait_for_progress()

    def return_cabinet(self, level):
        cabinet, self.lost_cabinet = self.lost_cabinet, None
        for process in self.cluster.get_cabinet(f"{cabinet}-n1"):
            if process["role"] == "etcd":
                self.cluster.run_command("fault", "heal", "--node", process["id"])
        for process in self.list_processes(cabinet):
            self.start_process(process, level)
        self.wait_for_level(cabinet, level)

    def wait_for_level(self, cabinet, level):
        for process in self.list_processes(*set(CABINETS) - {self.lost_cabinet}):
            wait_until(
                lambda: fetch_public_route(process, "/readyz").status == 200,
                f"the readiness of {process['id']}",
            )
        expected = {process["id"]: level for process in self.list_processes(cabinet)}
        wait_until(
            lambda: expected.items() <= self.api.get_process_levels().items(),
            f"protocol_level={level} in cabinet {cabinet}",
        )
        self.wait_for_progress()

    def wait_for_repair(self):
        def has_three_copies(stream):
            state = self.cluster.show_channel(stream.channel.name)
            cabinets = {self.cluster.get_process(name)["cabinet"] for name in state["replicas"]}
            return self.lost_cabinet not in cabinets and not state["problems"]

        wait_until(lambda: all(map(has_three_copies, self.streams)), "the repair of each channel")

    def wait_for_progress(self):
        with ThreadPoolExecutor() as executor:
            list(executor.map(Stream.wait_for_progress, self.streams))

    def check_finalization_is_refused(self, *earlier_cabinets):
        error = self.api.call("POST", "/v1/finalize-upgrade", expected_status=409)
        assert error["code"] == "upgrade_incomplete"
        named_ids = re.search(r"\[(.*)\]", error["message"])[1].split(",")
        assert set(named_ids) == {entry["id"] for entry in self.list_processes(*earlier_cabinets)}
        self.check_cues_are_refused()

    def check_cues_are_refused(self):
        cue = dict(id="early", duration_s=2)
        error = self.api.call("POST", "/v1/channels/final/cues", cue, expected_status=409)
        assert error["code"] == "upgrade_incomplete"

    def check_rollback_is_refused(self, process, program, *options):
        set_max_level(process, EARLIER_LEVEL)
        output = program.run_command(*process["argv"][1:], *options, expected_status=1)
        assert REFUSAL.search(output), output


def upgrade_through_cabinet_loss(operator):
    for cabinet in CABINETS[:2]:
        operator.install_level(cabinet, LATER_LEVEL)
    operator.check_finalization_is_refused(*CABINETS[2:])
    replicas = operator.cluster.get_replicas(operator.streams[0].channel)
    lost_cabinet = max(node["cabinet"] for node in replicas)  # It is not upgraded yet.
    operator.lose_cabinet(lost_cabinet)
    operator.wait_for_repair()
    (last_cabinet,) = set(CABINETS[2:]) - {lost_cabinet}
    operator.install_level(last_cabinet, LATER_LEVEL)
    operator.check_finalization_is_refused(lost_cabinet)
    operator.return_cabinet(LATER_LEVEL)
    operator.check_cues_are_refused()


def finalize_without_last_cabinet(operator):
    """That cabinet has registered the later level, and returns with the earlier programs."""
    operator.lose_cabinet(CABINETS[-1])
    result = operator.cluster.run_json_command("cluster", "finalize-upgrade")
    assert result == {"protocol_level": LATER_LEVEL}
    operator.cluster.run_command("channel", "cue", "final", "halftime", "--duration", "2")
    for process in operator.list_processes(CABINETS[-1]):
        operator.check_rollback_is_refused(process, operator.programs[EARLIER_LEVEL])
    operator.return_cabinet(LATER_LEVEL)


def roll_back_finalized_node(operator):
    """Its data directory has the level, so it is refused before it changes any file."""
    node, program = operator.cluster.nodes[0], operator.programs[LATER_LEVEL]
    set_max_level(node, EARLIER_LEVEL)

    def is_check_refused():
        child = program.start_command(*node["argv"][1:], "--check")
        return REFUSAL.search(child.communicate(timeout=LIVENESS_TIMEOUT_S)[1])

    wait_until(is_check_refused, f"the saved protocol_level of {node['id']}")
    terminate_process(node)
    files = read_data_files(node)
    operator.check_rollback_is_refused(node, program)
    assert read_data_files(node) == files
    operator.start_process(node, LATER_LEVEL)
    operator.wait_for_level(node["cabinet"], LATER_LEVEL)


def test_upgrade_rollback_and_finalization_keep_every_frame(
    earlier_vmesh, unstarted_cluster, create_stream
):
    cluster, cap = unstarted_cluster, f"max_protocol_level={EARLIER_LEVEL}"
    options = ("--node-option", cap, "--controller-option", cap)
    options += ("--controller-option", "replica_timeout=4s")
    Cluster(earlier_vmesh, cluster.directory).start(*options, cabinet_sizes="1,1,1,1")
    streams = [create_stream(name) for name in ("final", "second")]
    broadcasters = [stream.start_broadcaster() for stream in streams]
    operator = Operator(cluster, earlier_vmesh, streams)
    operator.wait_for_progress()

    upgrade_through_cabinet_loss(operator)
    for index, cabinet in enumerate(CABINETS[:-1]):
        operator.install_level(cabinet, EARLIER_LEVEL)
        operator.check_finalization_is_refused(*CABINETS[: index + 1])
    operator.install_level(CABINETS[-1], EARLIER_LEVEL)
    for cabinet in CABINETS:
        operator.install_level(cabinet, LATER_LEVEL)
    finalize_without_last_cabinet(operator)
    roll_back_finalized_node(operator)

    for broadcaster in broadcasters:
        broadcaster.finish()
    for stream in streams:
        stream.verify()
    for node in cluster.nodes:
        for record in streams[0].records.values():
            text = fetch_body(node, f"{record.path}/playlist.m3u8?rewind=1").decode()
            segments = parse_tagged_segments(text)
            assert len(find_tags(segments, 'ID="halftime",.*PLANNED-DURATION')) == 1, text
            assert len(find_tags(segments, "CUE-OUT:")) == len(find_tags(segments, "CUE-IN")) == 1
