"""Resolves the role of a fault's target to process ids."""

import random
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from .cluster import Cluster
from .common import BenchError, Json, read_json
from .schedule import Channel


class Resolver(Protocol):
    lead_s: float  # A role is resolved this long before the onset, so that the phase holds.

    def resolve_target(
        self,
        occurrence: str,
        target: Json,
        channel: Channel | None,
        generator: random.Random,
        excluded: set[str],
    ) -> list[str]:
        """`excluded` lists earlier targets, for the role `each` and avoids_earlier_targets."""


class TargetResolver:
    lead_s = 0.2

    def __init__(
        self, cluster: Cluster, get_states: Callable[[], dict[str, Json]], traffic_paths: list[Path]
    ) -> None:
        """`get_states` returns the last known roles of each channel."""
        self._cluster, self._get_states, self._traffic_paths = cluster, get_states, traffic_paths

    def resolve_target(
        self,
        occurrence: str,
        target: Json,
        channel: Channel | None,
        generator: random.Random,
        excluded: set[str],
    ) -> list[str]:
        is_coordinator = target["role"] == "coordinator"
        scope = "cabinet" if is_coordinator and target["scope"] == "node" else target["scope"]
        zones = {
            node["cabinet"]: node.get("zone") or node["cabinet"]
            for node in self._cluster.list_processes("node")
        }

        def get_unit(process_id: str) -> str:
            cabinet = self._cluster.processes[process_id]["cabinet"]
            return str({"node": process_id, "cabinet": cabinet, "zone": zones[cabinet]}[scope])

        live_ids = self._cluster.list_healthy_ids("node")
        generator.shuffle(live_ids)
        if is_coordinator:
            holders = self._rank_coordinators(generator)
        elif target["role"] == "each":
            holders = [item for item in live_ids if item not in excluded] or live_ids
        elif target["role"] in ("delivery", "most_transcoders"):
            totals: Counter[str] = Counter()
            loads = self._measure_loads(target["role"], channel)
            for node_id in live_ids:
                totals[get_unit(node_id)] += loads[node_id]
            holders = [item for item in live_ids if totals[get_unit(item)]]
            holders.sort(key=lambda node_id: -totals[get_unit(node_id)])
        else:
            assert channel is not None
            holders = self._list_holders(target, channel, generator, live_ids)
        if target.get("avoids_earlier_targets"):
            holders = [item for item in holders if item not in excluded] or holders
        if target.get("avoids_etcd"):
            etcd_units = {get_unit(item["id"]) for item in self._cluster.list_processes("etcd")}
            holders = [item for item in holders if get_unit(item) not in etcd_units] or holders
        if not holders:
            raise BenchError(f"no process has role={target['role']} (channel={target['channel']})")

        units = list(dict.fromkeys(map(get_unit, holders)))
        count = target["count"] or (len(units) if is_coordinator else 1)
        units = list(dict.fromkeys(units + [get_unit(item) for item in self._sort_spare(live_ids)]))
        if len(units) < count:
            raise BenchError(f"count={count}, and only {len(units)} targets are available")
        return [
            process_id
            for process_id, process in self._cluster.processes.items()
            if get_unit(process_id) in units[:count]
            and (target["scope"] != "node" or (process["role"] != "node") == is_coordinator)
        ]

    def _read_channel_state(self, name: str) -> Json:
        """An overloaded cluster may not answer, and must still get its fault."""
        try:
            return self._cluster.get_channel_state(name)
        except BenchError:
            if not (state := self._get_states().get(name)):
                raise
        counts = {key: int(key not in state["incomplete_replicas"]) for key in state["replicas"]}
        return state | {"replica_states": {k: {"segment_count": v} for k, v in counts.items()}}

    def _sort_spare(self, node_ids: list[str]) -> list[str]:
        """Put nodes in cabinets without an etcd member or a controller first."""
        processes = self._cluster.processes
        weights: Counter[str] = Counter()
        for process in processes.values():
            weights[process["cabinet"]] += {"etcd": 2, "controller": 1}.get(process["role"], 0)
        return sorted(node_ids, key=lambda node_id: weights[processes[node_id]["cabinet"]])

    def _rank_coordinators(self, generator: random.Random) -> list[str]:
        members = self._cluster.query_any("controller", "/v1/cluster")["etcd"]
        leaders = {member["id"] for member in members if member["leader"]}
        etcd_ids = self._cluster.list_healthy_ids("etcd")
        controller_ids = self._cluster.list_healthy_ids("controller")
        generator.shuffle(etcd_ids)
        generator.shuffle(controller_ids)
        return sorted(etcd_ids, key=lambda item: item not in leaders) + controller_ids

    def _measure_loads(self, role: str, channel: Channel | None) -> Counter[str]:
        if role == "most_transcoders":
            return Counter(
                rendition["primary"]
                for state in self._get_states().values()
                for rendition in state["renditions"].values()
            )
        assert channel is not None
        sent_bytes: Counter[str] = Counter()
        for path in filter(Path.exists, self._traffic_paths):
            sent_bytes.update(read_json(path).get(channel.name, {}))
        return Counter({node["id"]: sent_bytes[node["host"]] for node in self._cluster.nodes})

    def _list_holders(
        self, target: Json, channel: Channel, generator: random.Random, live_ids: list[str]
    ) -> list[str]:
        state = self._read_channel_state(channel.name)
        names = channel.get_rendition_names()
        index = target["rendition"]
        name = generator.choice(names[1:] or names) if index is None else names[index]
        rendition = state["renditions"][name]
        replicas = [item for item in live_ids if item in state["replicas"]]
        states = state["replica_states"]
        replicas.sort(key=lambda node_id: -int(states[node_id].get("segment_count", 0)))
        holders = {
            "ingest": [state["ingest"]],
            "transcoder": [rendition["primary"]],
            "standby": rendition["standbys"],
            "replica": replicas,
        }[target["role"]]
        return [item for item in holders if item in self._cluster.processes]
