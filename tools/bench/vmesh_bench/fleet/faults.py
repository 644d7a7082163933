"""Faults in a fleet. Every host resolves each target itself, and applies its own part."""

import random
import threading
import time
from collections.abc import Iterable, Iterator

from ..auditor import list_incomplete_replicas
from ..cluster import Cluster
from ..commands import run_command
from ..common import BenchError, Json
from ..local_faults import LocalFaults
from ..network import format_set
from ..recorder import Recorder
from ..schema import create_error
from ..targets import TargetResolver
from .host_cluster import HostCluster
from .layout import Layout, list_ports

UNSUPPORTED_KINDS = ("degrade_link", "clock_step")
# For most_transcoders, each host asks for the state of each channel.
MAX_STATE_QUERY_COUNT = 10_000


def validate_faults(scenario: Json) -> None:
    channel_count = sum(group["count"] for group in scenario["channels"])
    unsupported_roles = ["delivery"]
    if channel_count * Layout(scenario).host_count > MAX_STATE_QUERY_COUNT:
        unsupported_roles.append("most_transcoders")
    for index, fault in enumerate(scenario["faults"]):
        if fault["kind"] in UNSUPPORTED_KINDS:
            raise create_error(f"faults[{index}].kind", fault["kind"], "another kind in a fleet")
        if (role := fault["target"]["role"]) in unsupported_roles:
            raise create_error(f"faults[{index}].target.role", role, "another role in this fleet")


class SharedResolver(TargetResolver):
    """Gives every host the same targets, unless a role moves while they ask."""

    def __init__(self, cluster: Cluster, channel_names: list[str], host_count: int) -> None:
        super().__init__(cluster, lambda: list(map(self._read_channel_state, channel_names)), [])
        self.lead_s = 1 + host_count / 60

    def _read_channel_state(self, name: str) -> Json:
        state = self._query_until_onset("node", f"/v1/channels/{name}")
        # Exact counts differ between two queries by the segments in transit.
        incomplete = list_incomplete_replicas(state)
        for node_id, replica in state["replica_states"].items():
            replica["segment_count"] = int(node_id not in incomplete)
        return state

    def _read_etcd_members(self) -> list[Json]:
        members: list[Json] = self._query_until_onset("controller", "/v1/cluster")["etcd"]
        return members

    def _query_until_onset(self, role: str, path: str) -> Json:
        """All hosts try the same processes in turn: each further one connects to the replicas."""
        deadline = time.monotonic() + self.lead_s
        process_ids, generator = self._cluster.list_healthy_ids(role), random.Random(path)
        while True:
            try:
                reply: Json = self._cluster.send_request(generator.choice(process_ids), path)
                return reply
            except BenchError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)


def format_endpoints(processes: Iterable[Json]) -> str:
    return format_set(f"{item['host']} . {port}" for item in processes for port in list_ports(item))


class PortFilter:
    """Drops the packets of this host's processes by their ports. Thread-safe."""

    def __init__(self, address: str) -> None:
        self._address = address
        self._table = "table ip vmesh_bench_" + address.replace(".", "_")
        self._lock = threading.Lock()
        self._rules: dict[str, dict[str, list[str]]] = {}  # By owner and hook.

    def partition(
        self, owner: str, targets: list[Json], processes: list[Json], direction: str, peers: str
    ) -> None:
        own = format_endpoints(item for item in targets if item["host"] == self._address)
        roles = {"nodes": ["node"], "coordinator": ["controller", "etcd"]}.get(peers, [])
        conditions = [f"!= {format_endpoints(processes if peers == 'clients' else targets)}"]
        if roles:
            conditions.append(format_endpoints(item for item in processes if item["role"] in roles))
        source, destination = "ip saddr . th sport", "ip daddr . th dport"
        sides = {"in": ("input", destination, source), "out": ("output", source, destination)}
        rules = {}
        for hook, local, remote in sides.values() if direction == "both" else [sides[direction]]:
            matches = " ".join(f"{remote} {condition}" for condition in conditions)
            rules[hook] = [f"meta l4proto {{tcp, udp}} {local} {own} {matches} drop"]
        with self._lock:
            self._rules[owner] = rules
            self._apply_rules()

    def remove(self, owner: str | None = None) -> None:
        """Without `owner`, removes all rules, also those of an earlier process."""
        with self._lock:
            self._rules = {k: v for k, v in self._rules.items() if owner not in (k, None)}
            self._apply_rules()

    def _apply_rules(self) -> None:
        text = f"{self._table}\ndelete {self._table}\n"
        for hook in ("input", "output"):
            if rules := [rule for item in self._rules.values() for rule in item.get(hook, [])]:
                chain = "\n".join([f"type filter hook {hook} priority 0", *rules])
                text += f"{self._table} {{\nchain {hook} {{\n{chain}\n}}\n}}\n"
        run_command(["nft", "-f", "-"], text)


class HostFaults(LocalFaults):
    def __init__(
        self, local: HostCluster, scenario: Json, recorder: Recorder, port_filter: PortFilter
    ) -> None:
        super().__init__(local, scenario, recorder, has_fifo_uplinks=True)
        self._own_ids, self._port_filter = set(local.own_ids), port_filter
        self._all_targets: dict[str, list[str]] = {}  # By owner, with those of other hosts.

    def inject(self, fault: Json, owner: str, targets: list[str]) -> Iterator[None]:
        self._all_targets[owner] = targets
        own_targets = [item for item in targets if item in self._own_ids]
        return super().inject(fault, owner, own_targets) if own_targets else iter([None])

    def _isolate(self, owner: str, targets: list[str], direction: str, peers: str) -> None:
        self._recorder.record_emulation(
            "dropped packets: by listening port, so a controller's own connections to etcd stay up"
        )
        processes = self._cluster.processes
        all_targets = [processes[item] for item in self._all_targets[owner]]
        self._port_filter.partition(owner, all_targets, list(processes.values()), direction, peers)

    def _reconnect(self, owner: str) -> None:
        self._port_filter.remove(owner)
