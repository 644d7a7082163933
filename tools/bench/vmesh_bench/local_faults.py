"""Applies the topology's caps and the faults to a cluster on this machine."""

import contextlib
import random
import shutil
import signal
import struct
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from .common import BenchError, Json
from .link_emulator import LinkEmulator
from .local_cluster import LocalCluster
from .network import Network
from .recorder import Recorder

RESTART_TIMEOUT_S = 30
ETHERNET_HEADER_BYTES = 14


def flip_bits(data_directory: Path, bit_count: int, generator: random.Random) -> None:
    """Flip bits in stored media, which is the only incompressible data on a node's disk."""
    sample_size, min_distinct_bytes = 32, 26
    paths = sorted(path for path in data_directory.rglob("*") if path.is_file())
    sizes = [path.stat().st_size for path in paths]
    for _ in range(1000 * bit_count if any(sizes) else 0):
        path, size = generator.choices(list(zip(paths, sizes)), sizes)[0]
        offset = generator.randrange(size)
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(offset)
            sample = file.read(sample_size)
            if len(set(sample)) >= min_distinct_bytes:
                file.seek(offset)
                file.write(bytes([sample[0] ^ 1 << generator.randrange(8)]))
                bit_count -= 1
        if bit_count == 0:
            return
    raise BenchError(f"no stored media to corrupt in {data_directory}")


class LocalFaults:
    """Each inject_KIND method is a generator: it applies the fault, yields, and undoes it."""

    def __init__(
        self,
        local: LocalCluster,
        scenario: Json,
        recorder: Recorder,
        has_fifo_uplinks: bool = True,
        link_endpoints: Iterable[Json] = (),
    ) -> None:
        """The links between the cabinets of `link_endpoints` have the topology's delay and loss."""
        processes = local.cluster.processes.values()
        program = local.program_directory / "vmesh-link"
        self.network = Network(processes, recorder, has_fifo_uplinks)
        self.links = LinkEmulator(program, link_endpoints, scenario, recorder)
        self._local, self._cluster = local, local.cluster
        self._scenario, self._recorder = scenario, recorder
        self._lock = threading.Lock()
        # For each process, the settings of each active fault.
        self._settings: dict[str, dict[str, Json]] = {item: {} for item in self._cluster.processes}

    def apply_topology(self) -> None:
        topology = self._scenario["topology"]
        node_ids = [node["id"] for node in self._cluster.nodes]
        if any(fault["kind"] == "clock_step" for fault in self._scenario["faults"]):
            self._preload_clock_offset()
        cabinets: dict[str, list[str]] = defaultdict(list)
        for node in self._cluster.nodes:
            cabinets[node["cabinet"]].append(node["id"])
        try:
            if cores := topology["cabinet_cores"]:
                for cabinet, members in cabinets.items():
                    self._local.cpu_groups.share_limit(cabinet, members, cores)
            if topology["node_cores"] or topology["cabinet_cores"]:
                self._update_cpu_limits(node_ids)
        except OSError as error:
            self._recorder.record_invalid(f"cannot cap the cores with cgroups: {error}")
        uplinks = [self._get_hosts(members) for members in cabinets.values()]
        if mbps := topology["cabinet_uplink_mbps"]:
            self.network.share_uplinks(uplinks, mbps)
        if rate := topology["cabinet_packets_per_s"]:
            packet_bytes = topology["mtu"] + ETHERNET_HEADER_BYTES
            self.network.share_uplinks(uplinks, rate * packet_bytes * 8e-6, packet_bytes)
        if mbps := topology["node_uplink_mbps"]:
            self.network.impair_uplinks("uplinks", self._get_hosts(node_ids), 0, mbps)
        self.links.apply_settings()

    def inject(self, fault: Json, owner: str, targets: list[str]) -> Iterator[None]:
        """`owner` names this occurrence of `fault`."""
        steps: Iterator[None] = getattr(self, f"_inject_{fault['kind']}")(
            fault["args"], owner, targets
        )
        return steps

    def _inject_crash(self, _: Json, owner: str, targets: list[str]) -> Iterator[None]:
        self._kill(targets)
        yield
        self._restart(targets)

    def _inject_power_loss(self, _: Json, owner: str, targets: list[str]) -> Iterator[None]:
        self._recorder.record_emulation(
            "power_loss: dropped packets, then SIGKILL; unsynced writes survive in the page cache"
        )
        self._local.send_signal(targets, signal.SIGSTOP)
        self._isolate(owner, targets, "both", "all")
        self._kill(targets)
        for target in targets:
            if path := self._cluster.processes[target].get("evidence_file"):
                Path(path).unlink(missing_ok=True)
        yield
        self._reconnect(owner)
        self._restart(targets)

    def _inject_restart(self, _: Json, owner: str, targets: list[str]) -> Iterator[None]:
        self._local.stop_processes(targets, signal.SIGTERM)
        yield
        self._restart(targets)

    def _inject_pause(self, _: Json, owner: str, targets: list[str]) -> Iterator[None]:
        self._local.send_signal(targets, signal.SIGSTOP)
        yield
        self._local.send_signal(targets, signal.SIGCONT)

    def _inject_partition(self, arguments: Json, owner: str, targets: list[str]) -> Iterator[None]:
        frozen = []
        if arguments["peers"] in ("all", "coordinator"):
            frozen = [item for item in targets if self._cluster.processes[item]["role"] == "etcd"]
        if frozen:
            self._recorder.record_emulation(
                "partition of an etcd member: also SIGSTOP, since etcd cannot bind a source address"
            )
        self._local.send_signal(frozen, signal.SIGSTOP)
        self._isolate(owner, targets, **arguments)
        yield
        self._reconnect(owner)
        self._local.send_signal(frozen, signal.SIGCONT)

    def _inject_degrade_link(
        self, arguments: Json, owner: str, targets: list[str]
    ) -> Iterator[None]:
        hosts = self._get_hosts(targets)
        self.network.impair_uplinks(owner, hosts, arguments["loss_pct"], arguments["mbps"])
        self.links.set_extra_delay(owner, hosts, arguments["delay_ms"])
        yield
        self.network.remove(owner)
        self.links.set_extra_delay(owner, hosts, 0)

    def _inject_cpu_limit(self, arguments: Json, owner: str, targets: list[str]) -> Iterator[None]:
        with self._hold_setting(owner, targets, arguments):
            self._update_cpu_limits(targets)
            yield
        self._update_cpu_limits(targets)

    def _inject_clock_step(self, arguments: Json, owner: str, targets: list[str]) -> Iterator[None]:
        with self._hold_setting(owner, targets, arguments):
            self._update_clock_offsets(targets)
            yield
        self._update_clock_offsets(targets)

    def _inject_disk(self, arguments: Json, owner: str, targets: list[str]) -> Iterator[None]:
        mode, amount = arguments["mode"], arguments["amount"]
        nodes = [item for item in targets if self._cluster.processes[item]["role"] == "node"]
        if mode == "wipe":
            self._kill(targets)
            for target in nodes or targets:
                shutil.rmtree(self._cluster.processes[target]["data_directory"])
            yield
            self._restart(targets)
        elif not nodes:
            raise BenchError(f"disk mode={mode} needs a node, and the targets are {targets}")
        elif mode == "corrupt":
            generator = random.Random(f"{self._scenario['seed']}/{owner}")
            for node in nodes:
                flip_bits(Path(self._cluster.processes[node]["data_directory"]), amount, generator)
            yield
        else:
            self._recorder.record_emulation(f"disk {mode}: in the node's storage (POST /v1/faults)")
            disk = {"full": True} if mode == "full" else {"iops": amount}
            with self._hold_setting(owner, nodes, {"disk": disk}):
                self._update_disk_faults(nodes)
                yield
            self._update_disk_faults(nodes)

    def _isolate(self, owner: str, targets: list[str], direction: str, peers: str) -> None:
        self.network.partition(owner, self._get_hosts(targets), direction, peers)

    def _reconnect(self, owner: str) -> None:
        self.network.remove(owner)

    def _get_hosts(self, process_ids: list[str]) -> list[str]:
        return [self._cluster.processes[item]["host"] for item in process_ids]

    def _kill(self, targets: list[str]) -> None:
        self._local.stop_processes(targets, signal.SIGKILL)
        self._recorder.write_record("kill", targets=targets)

    def _restart(self, targets: list[str]) -> None:
        self._local.start_processes(targets)
        self._local.wait_for_processes(targets, "/healthz", RESTART_TIMEOUT_S)
        self._update_disk_faults([item for item in targets if self._list_values(item, "disk")])

    @contextlib.contextmanager
    def _hold_setting(self, owner: str, targets: list[str], setting: Json) -> Iterator[None]:
        with self._lock:
            for target in targets:
                self._settings[target][owner] = setting
        yield
        with self._lock:
            for target in targets:
                del self._settings[target][owner]

    def _list_values(self, process_id: str, key: str) -> list[Json]:
        with self._lock:
            return [item for item in self._settings[process_id].values() if key in item]

    def _update_cpu_limits(self, targets: list[str]) -> None:
        for target in targets:
            limits = [item["cores"] for item in self._list_values(target, "cores")]
            if self._cluster.processes[target]["role"] == "node":
                limits.append(self._scenario["topology"]["node_cores"])
            self._local.cpu_groups.set_limit(target, min(filter(None, limits), default=None))
            if target not in self._local.stopped_ids:
                self._local.cpu_groups.add_process(target, self._local.get_pid(target))

    def _update_disk_faults(self, node_ids: list[str]) -> None:
        for target in set(node_ids) - self._local.stopped_ids:
            body: Json = {}
            for item in self._list_values(target, "disk"):
                body["disk"] = body.get("disk", {}) | item["disk"]
            self._cluster.send_request(target, "/v1/faults", body, timeout_s=10)

    def _get_clock_path(self, process_id: str) -> Path:
        return self._local.get_directory(process_id) / "clock_offset"

    def _update_clock_offsets(self, targets: list[str]) -> None:
        for target in targets:
            offset_s = sum(item["offset_s"] for item in self._list_values(target, "offset_s"))
            with self._get_clock_path(target).open("r+b") as file:
                file.write(struct.pack("q", round(offset_s * 1e9)))

    def _preload_clock_offset(self) -> None:
        """Restart the nodes and controllers, each with its own wall clock offset."""
        library = self._local.program_directory / "libvmesh-clock-offset.so"
        if not library.exists():
            raise BenchError(f"clock_step needs {library}: run ./run build")
        self._recorder.record_emulation(
            "clock_step: an offset in the C library's wall clock of nodes and controllers, not etcd"
        )
        for process_id in self._cluster.processes:
            self._get_clock_path(process_id).write_bytes(struct.pack("q", 0))
        targets = [key for key, item in self._cluster.processes.items() if item["role"] != "etcd"]
        for target in targets:
            self._local.environments[target] = {
                "LD_PRELOAD": str(library),
                "VMESH_CLOCK_OFFSET_FILE": str(self._get_clock_path(target)),
            }
        self._local.stop_processes(targets, signal.SIGTERM)
        self._local.start_processes(targets)
        self._local.wait_for_processes(targets, "/readyz", 2 * RESTART_TIMEOUT_S)
