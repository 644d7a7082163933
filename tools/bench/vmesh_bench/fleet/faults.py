"""Applies the part of each fault that concerns this host's processes."""

import threading
from collections.abc import Iterable, Iterator

from ..commands import run_command
from ..common import Json
from ..local_faults import LocalFaults
from ..network import format_set
from ..recorder import Recorder
from ..schema import create_error
from .host_cluster import HostCluster
from .layout import list_ports

UNSUPPORTED_KINDS = ("degrade_link", "clock_step")


def validate_fleet_scenario(scenario: Json) -> None:
    if scenario["subject"]:
        raise create_error("subject", scenario["subject"], "none in a fleet")
    # The first generator resolves that role from the traffic of its own viewers.
    unsupported_roles = [] if scenario["topology"]["local_join_pct"] is None else ["delivery"]
    for index, fault in enumerate(scenario["faults"]):
        if fault["kind"] in UNSUPPORTED_KINDS:
            raise create_error(f"faults[{index}].kind", fault["kind"], "another kind in a fleet")
        if (role := fault["target"]["role"]) in unsupported_roles:
            raise create_error(
                f"faults[{index}].target.role", role, "another role with local_join_pct"
            )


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
        super().__init__(local, scenario, recorder)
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
