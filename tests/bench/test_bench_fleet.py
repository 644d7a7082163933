"""A fleet's reduced and merged results must show the same violations as the whole history."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from history_builder import HistoryBuilder

from vmesh_bench.common import BenchError
from vmesh_bench.fleet import barrier
from vmesh_bench.fleet.datagrams import serve_datagrams
from vmesh_bench.fleet.faults import validate_fleet_scenario
from vmesh_bench.fleet.layout import Layout, list_ports
from vmesh_bench.fleet.merge import find_results, load_fleet_history
from vmesh_bench.fleet.packing import RESULT_NAME, pack_records, unpack_records, write_result
from vmesh_bench.fleet.reduction import reduce_viewer_records
from vmesh_bench.fleet.shared_targets import SharedResolver, TargetBoard
from vmesh_bench.report import create_report
from vmesh_bench.scenario import validate_scenario
from vmesh_bench.schedule import create_schedule
from vmesh_bench.targets import TargetResolver
from vmesh_bench.timeline import Timeline

HOST_COUNT = 8  # HistoryBuilder's seven nodes, and a generator.


class FleetBuilder:
    """The generator has HistoryBuilder's records. Viewers on host 0 see every segment 1 s later."""

    def __init__(self, directory):
        self.directory, self.history = directory, HistoryBuilder()
        self.history.remove_records("logs_collected")
        self.viewer_records = [
            record | {"time_s": record["time_s"] + 1}
            for record in self.history.records
            if record["type"] in ("entry", "body")
        ]
        run = {"type": "run", "time_s": 0, "start_unix_s": 0, "process_count": 0}
        self.server_records = [
            [run, {"type": "clock", "time_s": 0, "error_s": 0.001}] for _ in range(HOST_COUNT - 1)
        ]
        self.history.find_records("run")[0]["shard_count"] = HOST_COUNT

    def find_viewer_record(self, record_type):
        key = {"type": record_type, "channel": "a", "rendition": "720p", "sequence": 5}
        return next(item for item in self.viewer_records if key.items() <= item.items())

    def add_fault(self, onsets_by_host):
        """Host 0 runs the first target, and host 1 the second. An onset of None is a miss."""
        self.history.add_fault(10, 0.2)
        record = self.history.find_records("fault")[0]
        record["targets"] = ["n1", "n2"]
        for index, records in enumerate(self.server_records):
            if onset_s := onsets_by_host.get(index, 10):
                records.append(record | {"onset_s": onset_s})

    def create_report(self, missing_index=None):
        scenario = validate_scenario(self.history.document)
        self.server_records[0] += reduce_viewer_records(self.viewer_records)
        for index, records in enumerate([*self.server_records, self.history.records]):
            if index != missing_index:
                (self.directory / str(index)).mkdir()
                header = {"host_index": index, "host": f"h{index + 1}", "scenario": scenario}
                write_result(self.directory / str(index) / RESULT_NAME, header, records)
        return create_report(Timeline(load_fleet_history(find_results([self.directory]))))


@pytest.fixture
def fleet(tmp_path):
    return FleetBuilder(tmp_path)


def find_free_address():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()


def update_viewer_record(record_type, **fields):
    return lambda fleet: fleet.find_viewer_record(record_type).update(fields)


def copy_viewer_record(record_type, **fields):
    return lambda fleet: fleet.viewer_records.append(fleet.find_viewer_record(record_type) | fields)


def hide_slow_join_among_fast_failures(fleet):
    for index in range(100):
        duration_s = 3 if index == 50 else 1
        fleet.history.add_failure("join", -1, duration_s=duration_s, connect_s=0, host=f"h{index}")
        fleet.viewer_records.append(fleet.history.records.pop())


DAMAGES = {
    "P1 a viewer sees an entry before its syncs": update_viewer_record("entry", time_s=11.9),
    "P5 viewers have another body": update_viewer_record("body", hash=99),
    "P5 viewers have two bodies": copy_viewer_record("body", hash=99),
    "P6 no probe has the viewers' segment": copy_viewer_record("body", sequence=77),
    "P8 viewers have another entry": update_viewer_record("entry", discontinuity=1),
    "P8 viewers have two entries": copy_viewer_record("entry", duration_s=1.5),
    "P8 viewers have another URI": update_viewer_record("entry", uri="other.seg"),
    "P10 a slow join": hide_slow_join_among_fast_failures,
}


def test_faultless_fleet_passes(fleet):
    report = fleet.create_report()
    assert (report["violations"], report["invalid_reasons"]) == ([], [])
    assert report["unchecked_promises"] == []
    assert report["measured"]["steady_delay_p99_ms"] == pytest.approx(20, abs=1)


@pytest.mark.parametrize("name", DAMAGES)
def test_damaged_viewer_history_violates_promise(fleet, name):
    DAMAGES[name](fleet)
    assert name.split()[0] in fleet.create_report()["violation_counts"]


def test_reduced_failures_keep_their_count(fleet):
    hide_slow_join_among_fast_failures(fleet)
    assert fleet.create_report()["load"]["failed_requests"] == {"join -1": 100}


def test_missing_host_invalidates_run(fleet):
    assert "no result of hosts [3]" in fleet.create_report(missing_index=3)["invalid_reasons"]


@pytest.mark.parametrize(
    ("onsets_by_host", "is_valid"),
    [({}, True), ({0: None}, False), ({1: 11}, False), ({4: None, 5: 12}, True)],
)
def test_fault_is_valid_if_the_hosts_of_its_targets_applied_it(fleet, onsets_by_host, is_valid):
    fleet.add_fault(onsets_by_host)
    report = fleet.create_report()
    assert report["valid"] == is_valid
    assert [fault["onset_s"] for fault in report["faults"]] == [10]


def test_other_hosts_get_last_known_holder_if_cluster_does_not_answer():
    processes = {
        f"n{i}": {"id": f"n{i}", "role": "node", "cabinet": f"c{i // 3}"} for i in range(24)
    }
    cluster = mock.Mock(processes=processes)
    cluster.list_processes.return_value = list(processes.values())
    cluster.list_healthy_ids.return_value = list(processes)
    cluster.get_channel_state.side_effect = BenchError("timed out")
    channel = create_schedule(validate_scenario(HistoryBuilder().document)).channels[0]
    state = {"ingest": "n0", "replicas": ["n1", "n23"], "incomplete_replicas": ["n1"]}
    state["renditions"] = {"source": {"primary": "n4", "standbys": []}}
    target = {"role": "replica", "scope": "cabinet", "rendition": 0, "count": None}
    board, address = TargetBoard(cluster), find_free_address()
    resolvers = TargetResolver(cluster, lambda: {channel.name: state}, []), None
    with serve_datagrams(address, board.answer_request):
        for own in resolvers:
            resolver = SharedResolver(board if own else TargetBoard(cluster), address, 2, own)
            targets = resolver.resolve_target("loss#0", target, channel, random.Random(1), set())
            assert targets == ["n21", "n22", "n23"]


def test_packing_keeps_every_record():
    generator = random.Random(1)
    records = [
        {
            "type": generator.choice("ab"),
            "time_s": generator.randrange(-5000, 5000) / 1000,
            "sequence": generator.choice([None, generator.randrange(9)]),
            "value": generator.choice([2**63 + index, "text", [1, 2], {"key": None}]),
        }
        | ({"channel": "final"} if index % 3 else {})
        for index in range(500)
    ]
    unpacked = unpack_records(pack_records(records))
    assert sorted(map(repr, unpacked)) == sorted(map(repr, records))


def test_layout_gives_each_process_its_own_ports():
    document = HistoryBuilder().document
    document["topology"] = {"cabinets": [250, 3, 1, 7], "nodes_per_host": 100}
    layout = Layout(validate_scenario(document))
    processes = layout.list_processes([f"h{index}" for index in range(layout.host_count)])
    endpoints = [(item["host"], port) for item in processes for port in list_ports(item)]
    roles = [item["role"] for item in processes]
    assert layout.describe_hosts() == "7 hosts: servers 0 to 5, generators 6 to 6"
    assert [roles.count(role) for role in ("node", "controller", "etcd")] == [261, 4, 3]
    assert len(set(endpoints)) == len(endpoints)


def test_fleet_rejects_fault_that_no_host_can_resolve():
    document = HistoryBuilder().document
    document["topology"]["local_join_pct"] = 90
    target = {"role": "delivery", "channel": "g/0"}
    document["faults"] = [{"at_s": 1, "kind": "crash", "target": target}]
    with pytest.raises(BenchError, match=r"faults\[0\].target.role"):
        validate_fleet_scenario(validate_scenario(document))


def test_barrier_releases_all_hosts_at_one_time_or_names_the_missing_one(monkeypatch):
    monkeypatch.setattr(barrier, "get_release_delay_s", lambda _: 0.1)
    address, server = find_free_address(), barrier.BarrierServer(3)
    with serve_datagrams(address, server.answer_request), ThreadPoolExecutor(3) as executor:
        releases = list(executor.map(lambda i: barrier.wait_for_hosts(address, 0, i, 60), range(3)))
        with pytest.raises(BenchError, match="host 1 has not arrived"):
            barrier.wait_for_hosts(address, 1, 0, 2)
    assert len({item.reference_time_s for item in releases}) == 1
    for item in releases:
        error_s = item.clock_error_s + releases[0].clock_error_s
        assert item.clock_offset_s == pytest.approx(releases[0].clock_offset_s, abs=error_s + 1e-5)
