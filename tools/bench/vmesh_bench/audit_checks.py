"""Checks of the cluster's own state, from its admin API and its logs."""

import bisect
import math
from collections import Counter, defaultdict
from operator import itemgetter

from .common import SEGMENT_S, Json
from .history import SegmentKey, get_base_name, get_segment_key
from .timeline import Fault, IntervalSet, Move, Timeline
from .violations import Violation, Violations, format_segment

OUTAGE_KINDS = ("partition", "pause")
TOLERATED_OUTAGE_S = 0.5
MAX_MOVES_PER_FLAP = 2
REPAIR_LIMIT_S = 120
MAX_FAN_IN = 128
OVERLOAD_MOVE_CAUSE = "cpu_overload"


def index_events(timeline: Timeline, event: str) -> dict[SegmentKey, dict[str, float]]:
    """Map each segment and node to the time of the node's first `event` for it."""
    events: dict[SegmentKey, dict[str, float]] = defaultdict(dict)
    for item in timeline.history[event]:
        events[get_segment_key(item)].setdefault(item["node"], item["time_s"])
    return events


def list_unlogged_copies(
    timeline: Timeline, key: SegmentKey, created_s: float, seen_s: float
) -> set[str]:
    """Return the replicas that may have synced `key` just before SIGKILL discarded that event.

    Such a sync follows `created_s` and the node's last logged sync, and precedes the kill and
    `seen_s`, when a client saw the segment.
    """
    history, nodes = timeline.history, set()
    for kill in history["kill"]:
        roles = timeline.get_roles(key[0], kill["time_s"]) or {"replicas": []}
        end_s = min(kill["time_s"], seen_s)
        for node in set(kill["targets"]).intersection(roles["replicas"]):
            syncs = timeline.syncs_by_node[node]
            index = bisect.bisect_right(syncs, kill["time_s"], key=itemgetter("time_s"))
            if max(created_s, syncs[index - 1]["time_s"] if index else -math.inf) <= end_s:
                nodes.add(node)
    return nodes


def check_saved_before_served(timeline: Timeline) -> Violations:
    """P1 and P2: two cabinets have synced one version of a segment before any client sees it."""
    history = timeline.history
    if not history["logs_collected"]:
        return
    skew_s = history["logs_collected"][0].get("skew_s", 0)
    syncs: dict[SegmentKey, list[Json]] = defaultdict(list)
    for item in history["segment_synced"]:
        syncs[get_segment_key(item)].append(item)
    append_times = {
        (get_segment_key(item), item["epoch"]): item["time_s"]
        for item in history["segment_appended"]
    }
    due_times = {
        (*rendition, item.sequence): item.due_s
        for rendition, items in timeline.segments.items()
        for item in items
    }

    def spans_two_cabinets(nodes: set[str]) -> bool:
        return len(set(map(history.get_cabinet, nodes))) >= 2

    for promise, record_type, verb in (("P1", "entry", "listed"), ("P2", "body", "served")):
        for seen_key, time_s in history.get_first_times(record_type).items():
            key = seen_key[0], get_base_name(seen_key[1]), seen_key[2]
            copies: dict[int, set[str]] = defaultdict(set)  # By the epoch that wrote the version.
            for item in syncs[key]:
                if item["time_s"] <= time_s + skew_s:
                    copies[item["epoch"]].add(item["node"])
            if any(map(spans_two_cabinets, copies.values())):
                continue
            # A kill can discard the event of the append too, or those of both syncs.
            for epoch in list(copies) or [0]:
                created_s = append_times.get((key, epoch), due_times.get(key, time_s)) - skew_s
                copies[epoch] |= list_unlogged_copies(timeline, key, created_s, time_s + skew_s)
            if not any(map(spans_two_cabinets, copies.values())):
                nodes = max((sorted(item) for item in copies.values()), key=len)
                message = f"{format_segment(seen_key)} was {verb} when only {nodes} had synced it"
                yield Violation(promise, time_s, message)


def check_epochs(timeline: Timeline) -> Violations:
    """P11: an epoch has one holder, and no node acquires an epoch twice or out of order."""
    for rendition, epochs in timeline.epoch_holders.items():
        for epoch, holders in epochs.items():
            if len(holders) > 1:
                message = f"{'/'.join(rendition)}: epoch={epoch} has holders {sorted(holders)}"
                yield Violation("P11", max(holders.values()), message)
    last_epochs: dict[tuple[str, str, str], int] = {}
    for item in timeline.history["lease_acquired"]:
        key = item["channel"], item["rendition"], item["node"]
        if item["epoch"] <= last_epochs.get(key, -1):
            message = f"{'/'.join(key)}: epoch={item['epoch']} follows epoch={last_epochs[key]}"
            yield Violation("P11", item["time_s"], message)
        last_epochs[key] = item["epoch"]


def check_standbys(timeline: Timeline) -> Violations:
    """P12: without faults, each checkpoint reaches two cabinets other than the primary's."""
    history = timeline.history
    # The sequence of a checkpoint is that of the segment that follows it.
    checkpoints = index_events(timeline, "checkpoint_received")
    writers = index_events(timeline, "segment_appended")
    for key, time_s in history.get_first_times("arrival").items():
        rendition = key[0], get_base_name(key[1])
        span = time_s - SEGMENT_S, time_s + SEGMENT_S
        roles = timeline.get_roles(key[0], time_s)
        if not roles or timeline.disturbances.overlaps(*span) or timeline.overload.overlaps(*span):
            continue
        standbys = set(roles["renditions"][rendition[1]]["standbys"])
        if history["logs_collected"]:
            standbys = set(checkpoints.get((*rendition, key[2] + 1), {}))
        # A planned move may fall between the checkpoint and the arrival.
        primaries = {timeline.get_primary(rendition, item) or "" for item in (span[0], time_s)}
        # A probe fetches the first segments of an on-demand rendition long after they were written.
        primaries.update(writers.get((*rendition, key[2]), {}))
        cabinets = set(map(history.get_cabinet, standbys))
        if all(len(cabinets - {history.get_cabinet(item)}) < 2 for item in primaries):
            message = f"the checkpoint after {format_segment(key)} reached only {sorted(standbys)}"
            yield Violation("P12", time_s, message)


def list_moves_during(timeline: Timeline, start_s: float, end_s: float) -> list[Move]:
    return [move for move in timeline.moves if start_s <= move.time_s <= end_s]


def list_attributable_moves(timeline: Timeline, fault: Fault) -> list[Move]:
    """Return the moves in the window of `fault` that no other fault explains."""
    others = [
        item
        for item in timeline.faults
        if item.record["id"] != fault.record["id"] or item.targets != fault.targets
    ]
    return [
        move
        for move in list_moves_during(timeline, *fault.window)
        if move.source in fault.targets
        or not any(
            item.window[0] <= move.time_s <= item.window[1]
            and move.rendition[0] in item.affected_channels
            for item in others
        )
    ]


def list_bystander_moves(timeline: Timeline, fault: Fault) -> list[Move]:
    moves = list_attributable_moves(timeline, fault)
    return [
        move
        for move in moves
        if move.rendition[0] not in fault.affected_channels and move.source not in fault.targets
    ]


def list_second_moves(timeline: Timeline, fault: Fault) -> list[Move]:
    """Return the moves for overload from healthy nodes that had taken over from the targets."""
    moves = list_moves_during(timeline, *fault.window)
    takeovers = [move for move in moves if move.source in fault.targets]
    return [
        move
        for move in moves
        if move.cause == OVERLOAD_MOVE_CAUSE
        and any(item.destination == move.source and item.time_s < move.time_s for item in takeovers)
        and not any(
            move.source in item.targets and item.window[0] <= move.time_s <= item.window[1]
            for item in timeline.faults
        )
    ]


def count_takeovers(timeline: Timeline, fault: Fault) -> Counter[str]:
    """Count by cabinet the takeovers from the whole cabinets that `fault` hits."""
    history = timeline.history
    spared = {
        item["cabinet"] for key, item in history.processes.items() if key not in fault.targets
    }
    destinations = {
        move.rendition: history.get_cabinet(move.destination)
        for move in list_moves_during(timeline, *fault.window)
        if history.get_cabinet(move.source) not in spared
    }
    return Counter(destinations.values())


def check_failover_spread(timeline: Timeline) -> Violations:
    """P17: takeovers spread over the cabinets, overload no node, and move no other channel."""
    history = timeline.history
    for fault in timeline.faults:
        takeovers = count_takeovers(timeline, fault)
        active = [item for item in timeline.faults if item.onset_s <= fault.onset_s <= item.end_s]
        survivors = history.processes.keys() - {node for item in active for node in item.targets}
        cabinet_count = max(1, len(set(map(history.get_cabinet, survivors))))
        limit = math.ceil(1.5 * takeovers.total() / cabinet_count) + 1
        for cabinet, count in takeovers.items():
            if count > limit:
                message = f"{fault.get_name()}: {cabinet} took {count} transcoders, limit {limit}"
                yield Violation("P17", fault.onset_s, message)
        for move in list_bystander_moves(timeline, fault):
            if not timeline.are_encoders_overloaded(move.time_s):
                message = f"{fault.get_name()} moved {'/'.join(move.rendition)}, which had no role"
                yield Violation("P17", move.time_s, message)
        for move in list_second_moves(timeline, fault):
            if not timeline.are_encoders_overloaded(move.time_s):
                name = "/".join(move.rendition)
                message = f"{fault.get_name()}: takeovers overloaded {move.source}, so {name} moved"
                yield Violation("P17", move.time_s, message)


def check_lease_churn(timeline: Timeline) -> Violations:
    """P18: a short outage moves nothing, and a flapping link moves a rendition at most twice."""
    episodes: dict[str, list[Fault]] = defaultdict(list)
    for fault in timeline.faults:
        if fault.record["kind"] in OUTAGE_KINDS and fault.targets:
            episodes[fault.record["id"]].append(fault)
    for fault_id, faults in episodes.items():
        others = IntervalSet([f.window for f in timeline.faults if f.record["id"] != fault_id])
        moves = list_moves_during(timeline, faults[0].onset_s, faults[-1].window[1])
        counts = Counter(move.rendition for move in moves if move.time_s not in others)
        if (faults[0].record["for_s"] or math.inf) <= TOLERATED_OUTAGE_S:
            limit = 0
        elif all(fault.targets == faults[0].targets for fault in faults):
            limit = MAX_MOVES_PER_FLAP
        else:
            continue
        for rendition, count in counts.items():
            if count > limit:
                message = f"{fault_id} moved {'/'.join(rendition)} {count} times, limit {limit}"
                yield Violation("P18", faults[0].onset_s, message)


def get_fall_time(surge: Json) -> float:
    hold_s = math.inf if surge["hold_s"] is None else surge["hold_s"]
    return float(surge["at_s"] + surge["ramp_s"] + hold_s)


def check_moves_without_fault(timeline: Timeline) -> Violations:
    """P16, P18 and P24: no surge, loss that all uplinks share, or viewers' load moves a lease."""
    scenario = timeline.history.scenario
    surges = IntervalSet([(item["at_s"], get_fall_time(item)) for item in scenario["surges"]])
    for move in timeline.moves:
        if move.time_s in timeline.disturbances or timeline.are_encoders_overloaded(move.time_s):
            continue
        message = f"{'/'.join(move.rendition)} moved from {move.source} (cause={move.cause})"
        if move.time_s in timeline.overload:
            yield Violation("P24", move.time_s, f"{message} under the viewers' load")
        elif move.time_s in surges:
            yield Violation("P16", move.time_s, f"{message} during a surge")
        elif scenario["topology"]["loss_pct"]:
            yield Violation("P18", move.time_s, f"{message} under loss that all uplinks share")


def list_role_holders(roles: Json) -> set[str]:
    standbys = [node for item in roles["renditions"].values() for node in item["standbys"]]
    return {*roles["replicas"], *standbys}


def is_permanent_loss(timeline: Timeline, fault: Fault) -> bool:
    """True if `fault` lasts for REPAIR_LIMIT_S within the run, and leaves three cabinets."""
    history, time_s = timeline.history, fault.onset_s + REPAIR_LIMIT_S
    lost = {node for item in timeline.faults if item.end_s > time_s for node in item.targets}
    return (
        fault.record["kind"] in ("crash", "power_loss", "pause")
        and fault.record["liveness"] == "bounded"
        and time_s <= min(fault.end_s, history.end_s)
        and len(set(map(history.get_cabinet, history.processes.keys() - lost))) >= 3
    )


def check_repair(timeline: Timeline) -> Violations:
    """P19: 120 s after a loss, no replica, standby or etcd member is on a lost process."""
    history = timeline.history
    for fault in timeline.faults:
        if not is_permanent_loss(timeline, fault):
            continue
        time_s = fault.onset_s + REPAIR_LIMIT_S
        for channel in history.channels:
            roles = timeline.get_roles(channel, time_s)
            if roles and (stale := list_role_holders(roles) & fault.targets):
                yield Violation("P19", time_s, f"{channel} still has roles on {sorted(stale)}")
            elif roles and channel in fault.affected_channels and roles["incomplete_replicas"]:
                message = f"{channel}: {roles['incomplete_replicas']} lack retained segments"
                yield Violation("P19", time_s, message)
        members = [item["etcd"] for item in history["membership"] if item["time_s"] <= time_s]
        if members and (stale := fault.targets.intersection(members[-1])):
            yield Violation("P19", time_s, f"etcd still has the members {sorted(stale)}")


def check_fan_in(timeline: Timeline) -> Violations:
    """P28: no node serves more than 128 peers for one channel."""
    records = timeline.history["frame_fan_in_peak"]
    peaks = {(item["node"], item["channel"]): item for item in sorted(records, key=get_peer_count)}
    for (node, channel), item in peaks.items():
        if (count := get_peer_count(item)) > MAX_FAN_IN:
            message = f"{node} served {count} peers for {channel}, limit {MAX_FAN_IN}"
            yield Violation("P28", item["time_s"], message)


def get_peer_count(fan_in_peak: Json) -> int:
    return int(fan_in_peak["sequence"])


CHECKS = (
    check_saved_before_served,
    check_epochs,
    check_standbys,
    check_failover_spread,
    check_lease_churn,
    check_moves_without_fault,
    check_repair,
    check_fan_in,
)
