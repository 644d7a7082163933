"""Computes the value of each pass key."""

import math
from collections import Counter
from collections.abc import Iterable

from .audit_checks import (
    count_takeovers,
    get_peer_count,
    is_permanent_loss,
    list_bystander_moves,
    list_moves_during,
    list_role_holders,
)
from .common import RETENTION_S, Json
from .history import History, get_base_name
from .subject import summarize_subject
from .timeline import ExpectedSegment, Fault, RenditionKey, Timeline

Measures = dict[str, float | None]  # None: the run has no sample.
RANKS = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "p99.9_ms": 0.999, "max_ms": 1.0}


def compute_percentile(counts: Counter[float], fraction: float) -> float | None:
    """Return the nearest-rank percentile of the values in `counts`."""
    remaining = math.ceil(fraction * counts.total())
    for value in sorted(counts):
        remaining -= counts[value]
        if remaining <= 0:
            return value
    return None


def summarize_counts_ms(counts: Counter[float]) -> Json:
    percentiles = {name: compute_percentile(counts, rank) for name, rank in RANKS.items()}
    return {"count": counts.total(), **percentiles}


def summarize_ms(values_s: Iterable[float]) -> Json:
    return summarize_counts_ms(Counter(value * 1e3 for value in values_s))


def merge_histograms_ms(histograms_us: Iterable[list[list[int]]]) -> Counter[float]:
    counts: Counter[float] = Counter()
    for histogram in histograms_us:
        for value_us, count in histogram:
            counts[value_us / 1e3] += count
    return counts


def summarize_response_times(history: History) -> Json:
    summaries: Json = {}
    records = history.list_measured("response_times")
    for request in sorted({item["request"] for item in records}):
        counts = merge_histograms_ms(
            item["histogram_us"] for item in records if item["request"] == request
        )
        summaries[request] = summarize_counts_ms(counts)
    return summaries


def compute_percentage(part: float, whole: float) -> float | None:
    return 100 * part / whole if whole > 0 else None


def list_window_segments(
    timeline: Timeline, fault: Fault, rendition: RenditionKey
) -> list[ExpectedSegment]:
    return [
        item
        for item in timeline.list_timed_segments(rendition)
        if item.arrival_s > fault.onset_s and item.due_s <= fault.window[1]
    ]


def list_failover_delays(timeline: Timeline, fault: Fault, has_relays: bool = True) -> list[float]:
    """Return the worst delay in the window of each rendition with a role on the target."""
    renditions = fault.affected_renditions | (fault.relayed_renditions if has_relays else set())
    windows = [list_window_segments(timeline, fault, item) for item in renditions]
    return [max(item.get_delay() for item in segments) for segments in windows if segments]


def measure_recovery(timeline: Timeline, fault: Fault) -> float:
    """Return the longest wait of any probe for an advance in the window of `fault`."""
    return max(
        (
            timeline.measure_wait(rendition[0], item.wait_start_s, item.arrival_s)
            for rendition in timeline.renditions
            for item in list_window_segments(timeline, fault, rendition)
        ),
        default=0,
    )


def describe_fault(timeline: Timeline, fault: Fault) -> Json:
    bystanders = [item for item in timeline.renditions if item[0] not in fault.affected_channels]
    moved = {move.rendition for move in list_bystander_moves(timeline, fault)}
    takeovers = count_takeovers(timeline, fault)
    keys = ("id", "repeat_index", "kind", "args", "liveness", "targets", "scheduled_s", "end_s")
    return {key: fault.record[key] for key in keys} | {
        "onset_s": fault.onset_s,
        "affected_channel_count": len(fault.affected_channels),
        "recovery_s": measure_recovery(timeline, fault),
        "failover_delay": summarize_ms(list_failover_delays(timeline, fault)),
        "move_count": len(list_moves_during(timeline, *fault.window)),
        "bystander_moved_pct": compute_percentage(len(moved), len(bystanders)) or 0,
        "takeovers": dict(sorted(takeovers.items())),
        "failover_cabinet_pct": compute_percentage(
            max(takeovers.values(), default=0), takeovers.total()
        ),
    }


def measure_experience(history: History, groups: set[str]) -> Measures:
    totals: Counter[str] = Counter()
    for record in history.list_measured("interval"):
        for group in groups & record["groups"].keys():
            totals.update(record["groups"][group])
    records = [item for item in history.list_measured("startup") if item["group"] in groups]
    admitted = merge_histograms_ms(item["histogram_us"] for item in records if item["is_admitted"])
    attempts = merge_histograms_ms(item["histogram_us"] for item in records)
    limit_ms = history.scenario["pass"]["startup_p99_ms"]
    # Without a limit, a startup that never completed is not excused.
    excused = admitted if limit_ms is None else attempts
    excused_s = sum(min(ms, limit_ms or ms) * count for ms, count in excused.items()) / 1e3
    watch_pct = compute_percentage(totals["played_s"], totals["requested_s"] - excused_s)
    if watch_pct is None and totals["session_count"]:
        watch_pct = 0
    return {
        # A viewer that left before its first segment counts with the time that it waited.
        "startup_p99_ms": compute_percentile(attempts, 0.99),
        "max_rebuffer_pct": compute_percentage(
            totals["stalled_s"], totals["stalled_s"] + totals["played_s"]
        ),
        # Histogram buckets round startups up, which can exceed 100 slightly.
        "min_watch_pct": None if watch_pct is None else min(100, watch_pct),
        "min_bitrate_pct": compute_percentage(totals["played_bits"], totals["preferred_bits"]),
        "max_refused_pct": compute_percentage(
            totals["refused_session_count"], totals["session_count"]
        ),
    }


def count_worst_moves(timeline: Timeline) -> int:
    """Return the most moves of one rendition within one broadcast."""
    counts: Counter[tuple[RenditionKey, int]] = Counter()
    for move in list_moves_during(timeline, -math.inf, timeline.overload_start_s):
        sessions = timeline.sessions[move.rendition[0]]
        started_count = sum(item["start_s"] <= move.time_s for item in sessions)
        counts[move.rendition, started_count] += 1
    return max(counts.values(), default=0)


def get_memory_baseline_time(scenario: Json) -> float:
    duration_s: float = scenario["duration_s"]
    return RETENTION_S if duration_s > RETENTION_S else duration_s / 2


def measure_memory_growth(history: History) -> float | None:
    def get_size(time_s: float) -> int:
        samples = [item for item in history["resources"] if item["time_s"] <= time_s]
        return int(samples[-1]["anonymous_kib"]) if samples else 0

    baseline = get_size(get_memory_baseline_time(history.scenario))
    return compute_percentage(get_size(history.scenario["duration_s"]) - baseline, baseline)


def measure_retained_subscriptions(history: History) -> float | None:
    """Return the nodes' subscriptions at duration_s, as a percentage of their peak."""
    changes = [(item["time_s"], 1) for item in history["stream_opened"]]
    changes += [(item["time_s"], item["change"]) for item in history["stream_count"]]
    changes += [(item["time_s"], -1) for item in history["stream_closed"]]
    count = peak_count = 0
    for time_s, change in sorted(changes):
        if time_s <= history.scenario["duration_s"]:
            count += change
            peak_count = max(peak_count, count)
    return compute_percentage(count, peak_count)


def list_repair_durations(timeline: Timeline) -> list[float]:
    """Return the time from each permanent loss until a poll shows an affected channel repaired."""
    return [
        next(
            (
                roles["time_s"] - fault.onset_s
                for roles in timeline.roles[channel]
                if roles["time_s"] > fault.onset_s
                and list_role_holders(roles).isdisjoint(fault.targets)
                and not roles.get("incomplete_replicas")
            ),
            math.inf,
        )
        for fault in timeline.measured_faults
        if is_permanent_loss(timeline, fault)
        for channel in fault.affected_channels
    ]


def list_ladder_start_durations(history: History) -> list[float]:
    """Return the time from each surge on an on-demand channel until a join lists its ladder."""
    channels = {item.get("reference"): item for item in history.channels.values()}
    offers = history.group_records("offer", "channel")
    durations_s = []
    for surge in history.scenario["surges"]:
        channel = channels.get(surge["channel"] or "")
        if channel and history.is_on_demand(channel["name"]):
            times_s = (
                item["time_s"]
                for item in offers[channel["name"]]
                if set(map(get_base_name, item["renditions"])) == set(channel["renditions"])
            )
            durations_s.append(max(0, next(times_s, math.inf) - surge["at_s"]))
    return durations_s


def count_on_demand_ladders(timeline: Timeline) -> int | None:
    """Return the number of on-demand channels of which a join listed more than the source."""
    names = set(filter(timeline.history.is_on_demand, timeline.history.channels))
    encoded = {channel for channel, name in timeline.offered_renditions if name != "source"}
    return len(names & encoded) if names else None


def measure_run(timeline: Timeline, faults: list[Json]) -> tuple[Measures, Json]:
    """Return every measure but max_violations, and the distributions behind them.

    `faults` holds the result of describe_fault for each fault.
    """
    history = timeline.history
    bounded = [fault for fault in timeline.measured_faults if fault.record["liveness"] == "bounded"]
    steady = summarize_ms(timeline.list_steady_delays())
    failover, without_relays = (
        summarize_ms(
            delay
            for fault in bounded
            for delay in list_failover_delays(timeline, fault, has_relays)
        )
        for has_relays in (True, False)
    )
    # Renditions that lost only a relay can outnumber the others, and must not hide their tail.
    failover_p99s_ms = [item["p99_ms"] for item in (failover, without_relays) if item["count"]]

    def get_worst(key: str) -> float:
        measured = (item for item in faults if item["onset_s"] < timeline.overload_start_s)
        return max((fault[key] or 0 for fault in measured), default=0)

    groups, subject = history.scenario["viewers"], summarize_subject(history)
    repair_durations_s = list_repair_durations(timeline)
    measures: Measures = {
        "max_recovery_s": get_worst("recovery_s"),
        "steady_delay_p99_ms": steady["p99_ms"],
        "failover_delay_p99_ms": max(failover_p99s_ms, default=None),
        "failover_delay_max_ms": failover["max_ms"],
        **measure_experience(history, {item["group"] for item in groups if item["scored"]}),
        "max_moves_per_rendition": count_worst_moves(timeline),
        "max_bystander_moved_pct": get_worst("bystander_moved_pct"),
        "max_failover_cabinet_pct": get_worst("failover_cabinet_pct"),
        "max_retained_subscription_pct": measure_retained_subscriptions(history),
        "max_rss_growth_pct": measure_memory_growth(history),
        "max_repair_s": max(repair_durations_s, default=None),
        "max_ladder_start_s": max(list_ladder_start_durations(history), default=None),
        "max_on_demand_ladders": count_on_demand_ladders(timeline),
        "max_subject_cores": subject.get("cores"),
        "min_subject_viewer_mbps": subject.get("viewer_mbps"),
        "min_subject_peer_mbps": subject.get("relayed_mbps"),
    }
    by_group = {item["group"]: measure_experience(history, {item["group"]}) for item in groups}
    return measures, {
        "steady_delay": steady,
        "failover_delay": failover,
        "failover_delay_without_relays": without_relays,
        "repair": summarize_ms(repair_durations_s),
        "moves_without_fault": sum(
            move.time_s not in timeline.disturbances
            for move in list_moves_during(timeline, -math.inf, timeline.overload_start_s)
        ),
        "move_causes": dict(Counter(move.cause for move in timeline.moves)),
        "viewer_groups": by_group,
        "subject": subject,
        "max_fan_in": max(map(get_peer_count, history["frame_fan_in_peak"]), default=None),
    }
