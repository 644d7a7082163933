"""The steps that run on every host of a fleet at once."""

import contextlib
import fcntl
import shutil
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path

from ..auditor import Auditor
from ..common import BenchError, Json, StopSignalError, read_json, write_json
from ..fault_runner import FaultRunner
from ..generators import EXIT_TIMEOUT_S, Generators
from ..history import read_records
from ..plan import Shard, create_plans
from ..recorder import Recorder
from ..runner import describe_hardware, describe_run, print_progress, record_failures, start_threads
from ..scenario import load_scenario
from ..schedule import Channel, create_schedule
from ..targets import TargetResolver
from ..usage import UsageSampler
from .barrier import BarrierServer, Release, get_release_delay_s, wait_for_hosts
from .datagrams import serve_datagrams
from .faults import HostFaults, PortFilter
from .host_cluster import READY_TIMEOUT_S, HostCluster, kill_processes
from .layout import BARRIER_PORT, TARGET_PORT, Layout
from .packing import RESULT_NAME, write_result
from .reduction import reduce_logs, reduce_viewer_records
from .shared_targets import SharedResolver, TargetBoard

BOOT_BARRIER, READY_BARRIER, LOAD_BARRIER, END_BARRIER = range(4)
# A command may reach the hosts at different times.
ARRIVAL_TIMEOUT_S = 120


@dataclass(frozen=True)
class HostOptions:
    host_index: int
    addresses: list[str]  # Of all hosts.
    output_directory: str
    interface: str | None
    tunnel_process: str | None


def get_state_directory(data_directory: Path) -> Path:
    return data_directory.resolve() / "vmesh-fleet"


@contextlib.contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    data_directory.mkdir(parents=True, exist_ok=True)
    with (data_directory / "vmesh-fleet.lock").open("w") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BenchError(f"{data_directory}: another step still runs there") from None
        yield


def stop_host(data_directory: Path) -> None:
    """Remove all that an earlier run left: processes, packet filters and files."""
    directory = get_state_directory(data_directory)
    kill_processes(directory)
    if (directory / "options.json").exists():
        options = HostOptions(**read_json(directory / "options.json"))
        PortFilter(options.addresses[options.host_index]).remove()
    shutil.rmtree(directory, ignore_errors=True)


def save_settings(data_directory: Path, scenario: Json, options: HostOptions) -> None:
    directory = get_state_directory(data_directory)
    directory.mkdir()
    write_json(directory / "scenario.json", scenario)
    write_json(directory / "options.json", asdict(options))


class Host:
    """Runs one step, with the settings that save_settings left in `data_directory`."""

    def __init__(self, program_directory: Path, data_directory: Path, step: str) -> None:
        self._directory = get_state_directory(data_directory)
        if step == "load" and not (self._directory / "keys.json").exists():
            raise BenchError(f"{data_directory}: expected a cluster that `fleet start` has started")
        self._scenario = load_scenario(self._directory / "scenario.json")
        self._options = HostOptions(**read_json(self._directory / "options.json"))
        self._layout, self._schedule = Layout(self._scenario), create_schedule(self._scenario)
        self._index, server_count = self._options.host_index, len(self._layout.servers)
        self._is_server = self._index < server_count
        self._is_first_generator = self._index == server_count
        self._shard = Shard(self._index - server_count, self._layout.generator_count)
        if self._is_server:
            self._shard = Shard(self._index, server_count)
        self._barrier_address = self._options.addresses[server_count], BARRIER_PORT
        self._recorder = Recorder(self._directory / f"{step}.jsonl")
        address = self._options.addresses[self._index]
        self._local = HostCluster(
            program_directory, self._directory / "cluster", self._recorder, address
        )
        self._result_path = Path(self._options.output_directory) / RESULT_NAME
        self._viewer_paths: list[Path] = []

    def start_cluster(self) -> None:
        """Start this host's processes, or create this generator's channels."""
        self._result_path.parent.mkdir(parents=True, exist_ok=True)
        self._result_path.unlink(missing_ok=True)
        processes = self._layout.list_processes(self._options.addresses)
        self._local.write_configuration(self._scenario, processes)
        self._local.load_manifest()
        with self._serve_barriers():
            self._wait_for_hosts(BOOT_BARRIER, ARRIVAL_TIMEOUT_S)
            self._local.start_own_processes()
            self._wait_for_hosts(READY_BARRIER, READY_TIMEOUT_S + 30)
        start_time = time.monotonic()
        keys, durations_s = self._local.cluster.create_channels(self._list_own_channels())
        self._recorder.write_record("phase", name="channel_created", durations_s=durations_s)
        write_json(self._directory / "keys.json", keys)
        if keys:
            print_progress(f"created {len(keys)} channels in {time.monotonic() - start_time:.1f} s")

    def run_load(self) -> None:
        """Run this host's part of the load and the faults, stop its processes, and reduce."""
        self._local.load_manifest()
        self._recorder.write_record("hardware", **describe_hardware())
        self._recorder.record_emulation(
            "topology: no caps or links; the hosts' network is as it is"
        )
        port_filter = PortFilter(self._local.address)
        with record_failures(self._recorder) as stack:
            stack.enter_context(self._serve_barriers())
            stack.callback(port_filter.remove)
            stack.callback(self._local.stop)
            self._run_generators(port_filter, stack)
        (self._directory / "keys.json").unlink()
        self._write_result()

    def list_invalid_reasons(self) -> list[str]:
        paths = [self._directory / f"{step}.jsonl" for step in ("start", "load")]
        records = (item for path in filter(Path.exists, paths) for item in read_records(path))
        return [item["reason"] for item in records if item["type"] == "invalid"]

    def _list_own_channels(self) -> list[Channel]:
        shard = self._shard
        return [] if self._is_server else self._schedule.channels[shard.index :: shard.count]

    def _serve_barriers(self) -> contextlib.AbstractContextManager[None]:
        if not self._is_first_generator:
            return contextlib.nullcontext()
        return serve_datagrams(
            self._barrier_address, BarrierServer(self._layout.host_count).answer_request
        )

    def _wait_for_hosts(self, number: int, timeout_s: float, lead_s: float = 0) -> Release:
        return wait_for_hosts(self._barrier_address, number, self._index, timeout_s, lead_s)

    def _create_plans(self) -> list[Json]:
        viewers_are_local = self._scenario["topology"]["local_join_pct"] is not None
        keys = read_json(self._directory / "keys.json")
        has_viewers = viewers_are_local == self._is_server
        plans = create_plans(self._scenario, self._schedule, keys, self._shard, has_viewers)
        nodes = {"nodes": self._local.cluster.nodes, "local_nodes": self._local.list_own_nodes()}
        return [plan | nodes for plan in plans]

    def _list_audited_channels(self) -> list[str]:
        """The first generator also follows the channels whose roles a fault may need."""
        channels = self._list_own_channels()
        if self._is_first_generator:
            channels += [item.channel for item in self._schedule.faults if item.channel]
            if any(f["target"]["role"] == "most_transcoders" for f in self._scenario["faults"]):
                channels = self._schedule.channels
        return list(dict.fromkeys(channel.name for channel in channels))

    def _start_threads(
        self, generators: Generators, port_filter: PortFilter, stack: contextlib.ExitStack
    ) -> None:
        scenario, recorder, local, options = (
            self._scenario,
            self._recorder,
            self._local,
            self._options,
        )
        auditor = Auditor(scenario, local.cluster, self._list_audited_channels(), recorder)
        board, board_address = TargetBoard(local.cluster), (self._barrier_address[0], TARGET_PORT)
        own_resolver = None
        if self._is_first_generator:
            stack.enter_context(serve_datagrams(board_address, board.answer_request))
            own_resolver = TargetResolver(
                local.cluster, auditor.get_states, generators.traffic_paths
            )
        resolver = SharedResolver(board, board_address, self._layout.host_count, own_resolver)
        injector = HostFaults(local, scenario, recorder, port_filter)
        faults = FaultRunner(scenario, self._schedule, local.cluster, resolver, recorder, injector)
        pids = [process.pid for process in generators.processes]
        sampler = UsageSampler(
            local, recorder, pids, local.address, options.interface, options.tunnel_process
        )
        threads = faults.threads + sampler.threads + ([] if self._is_server else [auditor.thread])
        start_threads(threads, recorder, stack)

    def _run_generators(self, port_filter: PortFilter, stack: contextlib.ExitStack) -> None:
        scenario, recorder, local = self._scenario, self._recorder, self._local
        plans, host_count = self._create_plans(), self._layout.host_count
        lead_s = 0.75 * get_release_delay_s(host_count)
        start = self._wait_for_hosts(LOAD_BARRIER, ARRIVAL_TIMEOUT_S, lead_s)
        recorder.start_monotonic_s = start.get_monotonic_time()
        program = local.program_directory / "vmesh-load"
        generators = Generators(program, self._directory, recorder, stack)
        for index, plan in enumerate(plans):
            path = self._directory / f"clients-{index}.jsonl"
            generators.start_process(plan, path)
            if plan["audiences"]:
                self._viewer_paths.append(path)
        run = {"start_unix_s": start.reference_time_s, "process_count": len(plans)}
        run |= describe_run(local.cluster, self._schedule) if self._is_first_generator else {}
        recorder.write_record("run", shard_index=self._index, shard_count=host_count, **run)

        self._start_threads(generators, port_filter, stack)
        try:
            generators.wait_for_exit(scenario["duration_s"] + scenario["drain_s"])
        except StopSignalError:
            raise
        except BenchError as error:
            # The other hosts' clients still need this host's nodes.
            recorder.record_invalid(str(error))
            recorder.wait_until(scenario["duration_s"] + scenario["drain_s"])
        recorder.stop_event.set()
        end = self._wait_for_hosts(END_BARRIER, EXIT_TIMEOUT_S + 10)
        drift_s = abs(end.clock_offset_s - start.clock_offset_s)
        recorder.write_record("clock", error_s=start.clock_error_s + drift_s)
        for process_id in local.list_unexpected_exits():
            recorder.write_record("unexpected_exit", process=process_id)

    def _write_result(self) -> None:
        paths = [path for path in self._directory.glob("*.jsonl") if path not in self._viewer_paths]
        records = [item for path in paths for item in read_records(path)]
        viewer_paths = filter(Path.exists, self._viewer_paths)
        records += reduce_viewer_records(item for p in viewer_paths for item in read_records(p))
        faults = [item for item in records if item["type"] == "fault"]
        directories = [self._local.get_directory(item) for item in self._local.own_ids]
        records += reduce_logs(
            directories, self._recorder.start_monotonic_s, self._schedule, faults
        )
        header = {"host_index": self._index, "host": self._local.address}
        write_result(self._result_path, header | {"scenario": self._scenario}, records)
        print_progress(f"the result has {self._result_path.stat().st_size // 1024} KiB")
