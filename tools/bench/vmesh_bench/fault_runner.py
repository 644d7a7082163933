"""Fires each scheduled fault on its own thread, and records what happened."""

import json
import threading
from collections.abc import Iterator

from .bad_input import request_future_segments, send_malformed_requests
from .cluster import Cluster
from .common import BenchError, Json
from .local_faults import LocalFaults
from .plan import BROADCASTER_NETWORK, VIEWER_NETWORK, format_address
from .recorder import Recorder
from .scenario import CLIENT_ROLES
from .schedule import Schedule, ScheduledFault, create_random, is_instantaneous
from .targets import Resolver

# A node stays eligible as a target, and as a source of channel state, under these faults.
HARMLESS_KINDS = ("bad_input", "clock_step")


class FaultRunner:
    def __init__(
        self,
        scenario: Json,
        schedule: Schedule,
        cluster: Cluster,
        resolver: Resolver,
        recorder: Recorder,
        local_faults: LocalFaults | None,
    ) -> None:
        """Without `local_faults`, prints each node fault for injection from outside."""
        self._scenario, self._schedule, self._cluster = scenario, schedule, cluster
        self._resolver, self._recorder, self._local_faults = resolver, recorder, local_faults
        self._targets: dict[str, list[str]] = {}
        self._resolved = {item.fault["id"]: threading.Event() for item in schedule.faults}
        self.threads = [
            threading.Thread(target=self._run_fault, args=(item,), daemon=True)
            for item in schedule.faults
        ]

    def _run_fault(self, scheduled: ScheduledFault) -> None:
        fault = scheduled.fault
        generator = create_random(self._scenario, f"fault/{fault['id']}")
        used: set[str] = set()
        try:
            for index, onset_s in enumerate(scheduled.onsets_s):
                if not self._recorder.wait_until(onset_s - self._resolver.lead_s):
                    return
                target = fault["target"]
                if scheduled.client_role or target["role"] in CLIENT_ROLES:
                    targets = []
                elif target["role"] == "same_as":
                    targets = self._get_referenced_targets(target["ref"])
                elif index == 0 or target["role"] == "each":
                    if target["avoids_earlier_targets"]:
                        used.update(*list(self._targets.values()))
                    targets = self._resolver.resolve_target(
                        f"{fault['id']}#{index}", target, scheduled.channel, generator, used
                    )
                used.update(targets)
                self._targets[fault["id"]] = targets
                self._resolved[fault["id"]].set()
                self._run_occurrence(scheduled, index, targets)
        except (BenchError, OSError, KeyError) as error:
            self._recorder.record_invalid(f"cannot apply fault id={fault['id']}: {error}")

    def _get_referenced_targets(self, fault_id: str) -> list[str]:
        if not self._resolved[fault_id].wait(timeout=5 + self._resolver.lead_s):
            raise BenchError(f"the target of ref={fault_id} is unresolved")
        return self._targets[fault_id]

    def _run_occurrence(self, scheduled: ScheduledFault, index: int, targets: list[str]) -> None:
        fault, recorder = scheduled.fault, self._recorder
        owner = f"{fault['id']}#{index}"
        record: Json = {key: fault[key] for key in ("id", "kind", "args", "for_s", "liveness")} | {
            "repeat_index": index,
            "targets": targets,
            "channel": scheduled.channel.name if scheduled.channel else None,
            "client_role": scheduled.client_role,
            "scheduled_s": scheduled.onsets_s[index],
            "is_external": False,
            "end_s": None,
        }
        steps = self._create_steps(scheduled, owner, record)
        if not recorder.wait_until(record["scheduled_s"]):
            return
        if fault["kind"] not in HARMLESS_KINDS and fault["args"].get("mode") != "corrupt":
            self._cluster.impaired[owner] = targets
        record["onset_s"] = recorder.get_time()
        next(steps)
        recorder.write_record("fault", **record)
        if fault["for_s"] is None and not is_instantaneous(fault):
            return
        if recorder.wait_until(record["onset_s"] + (fault["for_s"] or 0)):
            record["end_s"] = recorder.get_time()
            recorder.write_record("fault", **record)
            next(steps, None)
            self._cluster.impaired.pop(owner, None)

    def _create_steps(self, scheduled: ScheduledFault, owner: str, record: Json) -> Iterator[None]:
        """Return a generator that applies the fault, yields, and undoes it."""
        if scheduled.client_role:
            return self._impair_clients(scheduled, owner)
        if scheduled.fault["kind"] == "bad_input":
            return self._send_bad_input(scheduled, record["targets"])
        if self._local_faults:
            return self._local_faults.inject(scheduled.fault, owner, record["targets"])
        record["is_external"] = True
        print(json.dumps({"inject": record}), flush=True)
        return iter([None])

    def _impair_clients(self, scheduled: ScheduledFault, owner: str) -> Iterator[None]:
        """The load generator applies the rest of a client fault from its plan."""
        kind, arguments = scheduled.fault["kind"], scheduled.fault["args"]
        if kind not in ("disconnect", "bad_input"):
            effect = "delays its sends" if kind == "degrade_link" else "disconnects for for_s"
            self._recorder.record_emulation(f"{kind} of a client: the load generator {effect}")
        if not arguments.get("loss_pct") and not arguments.get("mbps"):
            yield
            return
        if self._local_faults is None:
            raise BenchError("loss_pct and mbps for clients need platform=single_machine")
        channels = [scheduled.channel] if scheduled.channel else self._schedule.channels
        hosts = [format_address(BROADCASTER_NETWORK, channel.index) for channel in channels]
        if scheduled.client_role == "viewers":
            self._recorder.record_emulation("degrade_link of viewers: per generator process")
            hosts = [format_address(VIEWER_NETWORK, index) for index in range(500)]
        network = self._local_faults.network
        network.impair_uplinks(owner, hosts, arguments["loss_pct"], arguments["mbps"])
        yield
        network.remove(owner)

    def _send_bad_input(self, scheduled: ScheduledFault, targets: list[str]) -> Iterator[None]:
        channel = scheduled.channel or self._schedule.channels[0]
        mode, source = scheduled.fault["args"]["mode"], self._cluster.source_address
        node_ids = self._cluster.list_healthy_ids("node")
        for node_id in [item for item in targets if item in node_ids] or node_ids[:1]:
            node = self._cluster.processes[node_id]
            if mode == "malformed_request":
                results = send_malformed_requests(node, channel.name, source)
            else:
                name = channel.get_rendition_names()[scheduled.fault["target"]["rendition"] or 0]
                state = self._cluster.get_channel_state(channel.name)["renditions"][name]
                results = request_future_segments(
                    node, channel.name, state["name"], state["next_sequence"], source
                )
            for result in results:
                self._recorder.write_record("bad_input", mode=mode, node=node_id, **result)
        yield
