"""What the history implies: fault windows, roles over time, and when each segment was due."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from operator import itemgetter

from .common import FAULT_WINDOW_S, MAX_RECOVERY_S, SEGMENT_S, STOPPING_KINDS, Json
from .history import IDLE_CODE, History, get_base_name, get_segment_key
from .scenario import get_overload_start

Interval = tuple[float, float]
RenditionKey = tuple[str, str]  # (channel, rendition name without its generation)

OVERLOAD_CODES = ("overloaded", "rendition_shed")
# Offers are sampled once a second, and the segment in progress is withdrawn too.
WITHDRAWAL_MARGIN_S = 1 + SEGMENT_S
# Demand below this fraction of the surviving capacity is no overload.
OVERLOAD_THRESHOLD = 0.7
RESUME_LIMIT_S = 120


class IntervalSet:
    def __init__(self, intervals: list[Interval]) -> None:
        self.intervals: list[Interval] = []
        for start_s, end_s in sorted(intervals):
            if self.intervals and start_s <= self.intervals[-1][1]:
                previous = self.intervals.pop()
                start_s, end_s = previous[0], max(end_s, previous[1])
            self.intervals.append((start_s, end_s))

    def overlaps(self, start_s: float, end_s: float) -> bool:
        index = bisect.bisect_right(self.intervals, (end_s, math.inf))
        return index > 0 and self.intervals[index - 1][1] >= start_s

    def __contains__(self, time_s: float) -> bool:
        return self.overlaps(time_s, time_s)


@dataclass
class ExpectedSegment:
    """A GOP that a broadcaster scheduled, in one rendition."""

    session: Json
    first_frame_index: int
    due_s: float  # Scheduled send time of its last frame.
    is_abandoned: bool  # The partial last GOP of a session that ended without END.
    arrival_s: float = math.inf
    host: str = ""
    sequence: int | None = None  # Known once it has arrived.
    # The wait for it began at the previous arrival, or one segment before it was due.
    wait_start_s: float = 0

    def get_delay(self) -> float:
        return self.arrival_s - self.due_s


@dataclass
class Move:
    """A lease that went to another node."""

    rendition: RenditionKey
    time_s: float
    source: str
    destination: str
    cause: str  # As the new holder logged it; empty without logs.


@dataclass
class Fault:
    """One occurrence of a fault."""

    record: Json
    onset_s: float
    end_s: float  # Infinite if permanent.
    window: Interval
    targets: set[str]
    # Channels whose second replica returned from a power loss while a third stayed lost. They may
    # stall for RESUME_LIMIT_S, and continue under new names. The value is when each resumed.
    merged_channels: dict[str, float] = field(default_factory=dict)
    affected_channels: set[str] = field(default_factory=set)
    affected_renditions: set[RenditionKey] = field(default_factory=set)
    # Those of which a target cached a segment shortly before the onset.
    relayed_renditions: set[RenditionKey] = field(default_factory=set)

    def get_name(self) -> str:
        return f"{self.record['id']}#{self.record['repeat_index']}"


def get_refusal_time_s(failure: Json) -> float:
    """A blocking reload is refused at the end of its wait, and any other request at its start."""
    wait_s = failure["duration_s"] if failure["request"] == "playlist" else 0
    return float(failure["time_s"] + wait_s)


def is_relay_evidence(cache_time_s: float, onset_s: float) -> bool:
    """True if a node that cached a segment at `cache_time_s` counts as a relay at `onset_s`."""
    return onset_s - 2 * SEGMENT_S <= cache_time_s <= onset_s


class Timeline:
    def __init__(self, history: History) -> None:
        self.history = history
        self.renditions: list[RenditionKey] = [
            (name, item) for name, info in history.channels.items() for item in info["renditions"]
        ]
        self.roles = history.group_records("roles", "channel")
        self.sessions = history.group_records("session", "channel")
        self.syncs_by_node = history.group_records("segment_synced", "node")
        self._frame_leases = history.group_records("frame_lease_acquired", "channel")
        self._node_ids = {key for key, item in history.processes.items() if item["role"] == "node"}
        # The renditions that a join has listed. An on-demand channel has encoded no others.
        self.offered_renditions: set[RenditionKey] = {
            (item["channel"], get_base_name(name))
            for item in history["offer"]
            for name in item["renditions"]
        }
        self._encoder_loads = self._list_encoder_loads()
        # The measures of `pass` end here, and those of `overload.pass` start.
        self.overload_start_s = get_overload_start(history.scenario)
        self._timed_segments: dict[RenditionKey, list[ExpectedSegment]] = {}
        self._absences = self._find_absences()
        # A rendition that runs on demand is absent without overload.
        self.withdrawals = {
            key: IntervalSet([]) if self._runs_on_demand(key) else intervals
            for key, intervals in self._absences.items()
        }
        self.overload = self._find_overload()
        self.segments = self._list_expected_segments()
        self.epoch_holders = self._find_epoch_holders()
        self.moves = self._list_moves()
        latest = {(item["id"], item["repeat_index"]): item for item in history["fault"]}
        self.faults = [self._create_fault(record) for record in latest.values()]
        for fault in self.faults:
            self._find_merged_channels(fault)
        self.measured_faults = [f for f in self.faults if f.onset_s < self.overload_start_s]
        self.fault_windows = IntervalSet([fault.window for fault in self.faults])
        # From each onset until the cluster has had time to absorb the end of the fault.
        self.disturbances = IntervalSet(
            [(f.onset_s, max(f.end_s + FAULT_WINDOW_S, f.window[1])) for f in self.faults]
        )
        self._exemptions = self._find_exemptions()

    def get_roles(self, channel: str, time_s: float) -> Json | None:
        """Return the last state of `channel` that was recorded by `time_s`."""
        records = self.roles[channel]
        index = bisect.bisect_right(records, time_s, key=itemgetter("time_s"))
        return records[index - 1] if index else None

    def get_primary(self, rendition: RenditionKey, time_s: float) -> str | None:
        epochs = self.epoch_holders[rendition]
        started = [epoch for epoch in epochs if min(epochs[epoch].values()) <= time_s]
        return next(iter(epochs[max(started)])) if started else None

    def list_ingest_nodes(self, channel: str, time_s: float) -> list[str]:
        """Return the holder by the last poll and by the logs, since either can be behind."""
        roles = self.get_roles(channel, time_s)
        leases = [item for item in self._frame_leases[channel] if item["time_s"] <= time_s]
        return ([roles["ingest"]] if roles else []) + [item["node"] for item in leases[-1:]]

    def count_surviving_nodes(self, time_s: float) -> int:
        active = [item for item in self.faults if item.onset_s <= time_s <= item.end_s]
        lost = {target for item in active for target in item.targets}
        return len(self._node_ids) - len(lost & self._node_ids)

    def are_encoders_overloaded(self, time_s: float) -> bool:
        """Estimate it from the scenario, whatever the cluster declares."""
        cores = sum(load for (a, b), load in self._encoder_loads.items() if a <= time_s <= b)
        node_count = cores / (self.history.scenario["topology"]["node_cores"] or math.inf)
        return bool(node_count >= OVERLOAD_THRESHOLD * self.count_surviving_nodes(time_s))

    def _list_encoder_loads(self) -> dict[Interval, float]:
        """A channel with an end_s counts only while it is on air, and any other at all times."""
        loads: dict[Interval, float] = defaultdict(float)
        for channel in self.history.channels.values():
            start_s, end_s = channel.get("start_s"), channel.get("end_s")
            interval = (start_s or 0, end_s) if end_s else (-math.inf, math.inf)
            if not self._was_idle((channel["name"], channel["renditions"][-1])):
                loads[interval] += sum(channel["encode_cores"])
        return loads

    def find_resume_time(self, channel: str, time_s: float) -> float:
        """Return the next arrival in the lowest rendition, which is never withdrawn."""
        segments = self.segments[channel, self._get_lowest_name(channel)]
        arrivals_s = (item.arrival_s for item in segments if item.arrival_s > time_s)
        return min(arrivals_s, default=math.inf)

    def get_liveness_start(self, channel: str, start_s: float, end_s: float) -> float:
        """Return when a wait from `start_s` to `end_s` starts to count.

        Faults that are not bounded suspend liveness for the channels that they affect.
        """
        for onset_s, heal_s in self._exemptions[channel].intervals:
            if onset_s <= min(end_s, start_s + MAX_RECOVERY_S) and heal_s > start_s:
                start_s = heal_s
        return start_s

    def measure_wait(self, channel: str, start_s: float, end_s: float) -> float:
        """Return the part of the wait that counts. An infinite wait needs time to be evident."""
        start_s = self.get_liveness_start(channel, start_s, end_s)
        if end_s == math.inf and start_s + MAX_RECOVERY_S > self.history.end_s:
            return 0
        return max(0.0, end_s - start_s)

    def list_timed_segments(self, rendition: RenditionKey) -> list[ExpectedSegment]:
        """Return the segments whose delay is meaningful."""
        if not self.history.scenario["probes"]["enabled"]:
            return []
        last_due_s = self.history.end_s - SEGMENT_S
        if rendition not in self._timed_segments:
            self._timed_segments[rendition] = [
                item
                for item in self.segments[rendition]
                if not item.is_abandoned
                and (item.arrival_s < math.inf or item.due_s < last_due_s)
                and not self.is_withdrawn(rendition, item)
            ]
        return self._timed_segments[rendition]

    def is_withdrawn(self, rendition: RenditionKey, segment: ExpectedSegment) -> bool:
        # A rendition that returns under a new name never gets the segments of its pause.
        end_s = min(segment.arrival_s, segment.due_s + MAX_RECOVERY_S)
        return self._absences[rendition].overlaps(segment.due_s, end_s)

    @cached_property
    def steady_segments(self) -> list[tuple[RenditionKey, ExpectedSegment]]:
        return [
            (rendition, item)
            for rendition in self.renditions
            for item in self.list_timed_segments(rendition)
            if item.due_s < self.overload_start_s and not self._is_disturbed(item)
        ]

    def list_steady_delays(self) -> list[float]:
        return [item.get_delay() for _, item in self.steady_segments]

    def _is_disturbed(self, segment: ExpectedSegment) -> bool:
        # A segment that was already this late when a fault began is not excused by it.
        end_s = min(segment.arrival_s, segment.due_s + MAX_RECOVERY_S)
        return any(
            item.overlaps(segment.due_s, end_s) for item in (self.fault_windows, self.overload)
        )

    def _runs_on_demand(self, rendition: RenditionKey) -> bool:
        return rendition[1] != "source" and self.history.is_on_demand(rendition[0])

    def _was_idle(self, rendition: RenditionKey) -> bool:
        return self._runs_on_demand(rendition) and rendition not in self.offered_renditions

    def _find_absences(self) -> dict[RenditionKey, IntervalSet]:
        intervals: dict[RenditionKey, list[Interval]] = {
            item: [(-math.inf, math.inf)] if self._runs_on_demand(item) else []
            for item in self.renditions
        }
        for offer in self.history["offer"]:
            offered = set(map(get_base_name, offer["renditions"]))
            for name in self.history.channels[offer["channel"]]["renditions"]:
                items = intervals[offer["channel"], name]
                is_open = bool(items) and items[-1][1] == math.inf
                if name not in offered and not is_open:
                    items.append((offer["time_s"] - WITHDRAWAL_MARGIN_S, math.inf))
                elif name in offered and is_open:
                    items[-1] = (items[-1][0], offer["time_s"] + WITHDRAWAL_MARGIN_S)
        for item in self.history["failure"]:
            if item["request"] != "playlist" or item["code"] not in (*OVERLOAD_CODES, IDLE_CODE):
                continue
            # The lowest rendition is never withdrawn, so a refusal does not excuse its delay.
            if get_base_name(item["rendition"]) != self._get_lowest_name(item["channel"]):
                time_s = get_refusal_time_s(item)
                margins = time_s - WITHDRAWAL_MARGIN_S, time_s + WITHDRAWAL_MARGIN_S
                intervals[item["channel"], get_base_name(item["rendition"])].append(margins)
        return {rendition: IntervalSet(items) for rendition, items in intervals.items()}

    def _get_lowest_name(self, channel: str) -> str:
        """Return the rendition that is always there."""
        index = 0 if self.history.is_on_demand(channel) else -1
        return str(self.history.channels[channel]["renditions"][index])

    def _find_overload(self) -> IntervalSet:
        """Overload is declared by a refusal with an overload code, or a withdrawal."""
        intervals = [
            (item["time_s"] - 1, item["time_s"] + SEGMENT_S)
            for item in self.history["failure"]
            if item["status"] == 503 and item["code"] in OVERLOAD_CODES
        ]
        withdrawn = [item for items in self.withdrawals.values() for item in items.intervals]
        return IntervalSet(intervals + withdrawn)

    def _list_expected_segments(self) -> dict[RenditionKey, list[ExpectedSegment]]:
        metadata = {get_segment_key(item): item for item in self.history["segment"]}
        arrivals = {}
        for arrival in reversed(self.history["arrival"]):
            segment = metadata.get(get_segment_key(arrival))
            if segment and segment["verdict"] == "correct":
                name = get_base_name(arrival["rendition"])
                arrivals[name, segment["session_id"], segment["first_frame_index"]] = arrival
        segments: dict[RenditionKey, list[ExpectedSegment]] = {key: [] for key in self.renditions}
        for session in sorted(self.history["session"], key=itemgetter("start_s")):
            channel = self.history.channels[session["channel"]]
            for name in channel["renditions"]:
                if self._was_idle((channel["name"], name)):
                    continue
                items = segments[channel["name"], name]
                for item in split_session(session, channel["fps"]):
                    key = name, session["session_id"], item.first_frame_index
                    if key in arrivals:
                        item.arrival_s, item.host = arrivals[key]["time_s"], arrivals[key]["host"]
                        item.sequence = arrivals[key]["sequence"]
                    item.wait_start_s = item.due_s - SEGMENT_S
                    if items and items[-1].arrival_s < math.inf:
                        item.wait_start_s = max(item.wait_start_s, items[-1].arrival_s)
                    items.append(item)
        return segments

    def _find_epoch_holders(self) -> dict[RenditionKey, dict[int, dict[str, float]]]:
        """Map each rendition, epoch and holder to the first time that it was observed."""
        observations = [
            (item["time_s"], (item["channel"], item["rendition"]), item["epoch"], item["node"])
            for item in self.history["lease_acquired"]
        ]
        # Logs are exact. Polled roles are the only source for a cluster on other hosts.
        for record in [] if self.history["logs_collected"] else self.history["roles"]:
            for name, item in record["renditions"].items():
                if item["primary"] and item.get("state") != "off_air":
                    rendition = record["channel"], name
                    observations.append(
                        (record["time_s"], rendition, item["epoch"], item["primary"])
                    )
        holders: dict[RenditionKey, dict[int, dict[str, float]]] = defaultdict(dict)
        for time_s, rendition, epoch, node in sorted(observations):
            holders[rendition].setdefault(epoch, {}).setdefault(node, time_s)
        return holders

    def _list_moves(self) -> list[Move]:
        """Return the moves within broadcasts."""
        on_air: dict[str, list[Interval]] = defaultdict(list)
        for item in self.history["session"]:
            duration_s = item["sent_count"] / self.history.channels[item["channel"]]["fps"]
            on_air[item["channel"]].append((item["start_s"], item["start_s"] + duration_s))
        causes = {
            (item["node"], item["time_s"]): item.get("detail") or ""
            for item in self.history["lease_acquired"]
        }
        moves = []
        for rendition, epochs in self.epoch_holders.items():
            holders = [next(iter(epochs[epoch].items())) for epoch in sorted(epochs)]
            for (source, previous_s), (destination, time_s) in zip(holders, holders[1:]):
                cause = causes.get((destination, time_s), "")
                broadcasts = on_air[rendition[0]]
                if cause == "off_air":  # It excuses only the first primary of a broadcast.
                    broadcasts = [item for item in broadcasts if item[0] <= previous_s]
                if source != destination and time_s in IntervalSet(broadcasts):
                    moves.append(Move(rendition, time_s, source, destination, cause))
        return moves

    def _create_fault(self, record: Json) -> Fault:
        onset_s = record["onset_s"]
        end_s = math.inf if record["end_s"] is None else record["end_s"]
        if record["kind"] == "clock_step" and end_s == math.inf:
            end_s = onset_s
        is_stopped = record["kind"] in STOPPING_KINDS and record["liveness"] == "bounded"
        window = onset_s, (onset_s if is_stopped else end_s) + FAULT_WINDOW_S
        fault = Fault(record, onset_s, end_s, window, set(record["targets"]))
        hosts = {self.history.processes[item]["host"] for item in fault.targets}
        for rendition in self.renditions:
            channel, name = rendition
            is_client = record["client_role"] == "broadcaster"
            if is_client and record["channel"] in (None, channel):
                has_role = True
            elif roles := self.get_roles(channel, onset_s):
                holders = [
                    *self.list_ingest_nodes(channel, onset_s),
                    *roles["replicas"],
                    self.get_primary(rendition, onset_s),
                ]
                holders += roles["renditions"][name]["standbys"]
                has_role = not fault.targets.isdisjoint(holders)
            else:
                has_role = False
            if has_role:
                fault.affected_channels.add(channel)
            fetched = [item for item in self.segments[rendition] if item.arrival_s <= onset_s]
            if has_role or (fetched and fetched[-1].host in hosts):
                fault.affected_renditions.add(rendition)
        fault.relayed_renditions = {
            (item["channel"], get_base_name(item["rendition"]))
            for item in self.history["segment_cached"]
            if item["node"] in fault.targets and is_relay_evidence(item["time_s"], onset_s)
        }
        return fault

    def _find_merged_channels(self, fault: Fault) -> None:
        """Also extends the window of `fault` until they have resumed."""
        if fault.record["kind"] != "power_loss" or fault.end_s == math.inf:
            return
        deadline_s = fault.end_s + MAX_RECOVERY_S
        lost = {n for f in self.faults if f.onset_s <= deadline_s < f.end_s for n in f.targets}
        for channel in fault.affected_channels:
            roles = self.get_roles(channel, fault.onset_s) or {"replicas": []}
            if all(nodes.intersection(roles["replicas"]) for nodes in (lost, fault.targets - lost)):
                limit_s = fault.end_s + RESUME_LIMIT_S
                resume_s = min(self.find_resume_time(channel, fault.end_s), limit_s)
                fault.merged_channels[channel] = resume_s
                fault.window = fault.onset_s, max(fault.window[1], resume_s + FAULT_WINDOW_S)

    def _find_exemptions(self) -> dict[str, IntervalSet]:
        intervals: dict[str, list[Interval]] = {name: [] for name in self.history.channels}
        for fault in self.faults:
            for channel, resume_s in fault.merged_channels.items():
                intervals[channel].append((fault.onset_s, resume_s))
            liveness = fault.record["liveness"]
            if liveness == "bounded":
                continue
            episode = [item for item in self.faults if item.record["id"] == fault.record["id"]]
            end_s = max(item.end_s for item in episode if item.targets == fault.targets)
            for channel in fault.affected_channels:
                intervals[channel].append((fault.onset_s, end_s if liveness else fault.window[1]))
        return {channel: IntervalSet(items) for channel, items in intervals.items()}


def split_session(session: Json, fps: int) -> list[ExpectedSegment]:
    """Return the GOPs that the cluster owes for `session`."""
    is_whole = session["outcome"] in ("ended", "unfinished")
    count = session["frame_count"] if is_whole else session["acknowledged_count"]
    gop_frames = round(fps * SEGMENT_S)
    return [
        ExpectedSegment(
            session,
            first,
            due_s=session["start_s"] + (min(first + gop_frames, count) - 1) / fps,
            is_abandoned=first + gop_frames > count and not is_whole,
        )
        for first in range(0, count, gop_frames)
    ]
