"""Computes the value of each key of a scenario's overload.pass."""

import math
import statistics
from collections import Counter, defaultdict
from itertools import pairwise

from .audit_checks import list_moves_during
from .common import FAULT_WINDOW_S, MAX_RECOVERY_S, SEGMENT_S, Json
from .liveness_checks import (
    JOIN_LIMIT_S,
    OVERLOAD_RETURN_S,
    index_impaired_hosts,
    is_handshake_refusal,
)
from .measures import Measures, compute_percentage, summarize_ms
from .scenario import get_ending_time
from .timeline import OVERLOAD_CODES, Move, Timeline, get_refusal_time_s

AUDIENCE_WINDOW_S, CAPACITY_WINDOW_S = 4, 10
# Full service: at most this further share of the time is stalled or waiting, at this share of the
# earlier bitrate.
MAX_IDLE_FRACTION, MIN_BITRATE_FRACTION = 0.01, 0.97
# A viewer steps up by one rendition after three fast segments.
STEP_UP_S = 3 * SEGMENT_S
PACKET_METRIC = "vmesh_peer_sent_packets_total"


class Audience:
    """The experience of the scored viewers, by the second that ends each interval."""

    def __init__(self, timeline: Timeline) -> None:
        scored = {item["group"] for item in timeline.history.scenario["viewers"] if item["scored"]}
        self._seconds: dict[int, Counter[str]] = defaultdict(Counter)
        for record in timeline.history["interval"]:
            for group in scored & record["groups"].keys():
                self._seconds[math.floor(record["time_s"] + 0.01)].update(record["groups"][group])

    def sum_values(self, key: str, start_s: float, end_s: float) -> float:
        seconds = range(math.floor(start_s) + 1, math.floor(end_s) + 1)
        return sum(self._seconds[second][key] for second in seconds)

    def get_mean(self, key: str, start_s: float, duration_s: int) -> float:
        return self.sum_values(key, start_s, start_s + duration_s) / duration_s

    def get_playing_fraction(self, start_s: float, end_s: float) -> float:
        requested_s = self.sum_values("requested_s", start_s, end_s)
        return self.sum_values("played_s", start_s, end_s) / max(1, requested_s)

    def get_bitrate_pct(self, start_s: float, end_s: float) -> float:
        count = self.sum_values("fetch_count", start_s, end_s)
        return self.sum_values("fetched_bitrate_pct", start_s, end_s) / max(1, count)


def list_shedding_times(timeline: Timeline) -> list[tuple[float, int]]:
    """Return the time and the count of refused requests and broadcasts."""
    history = timeline.history
    times = [
        (get_refusal_time_s(item), item["count"])
        for item in history["failure"]
        if item["code"] in OVERLOAD_CODES or is_handshake_refusal(history.scenario, item)
    ]
    times += [(item["time_s"], 1) for item in history["session"] if item["outcome"] == "refused"]
    return sorted(times)


def measure_audience(timeline: Timeline, audience: Audience) -> tuple[float | None, Json]:
    """Return the lowest playing audience at the peak, in percent of the most that ever played.

    While nodes are lost, the most is reduced by their share."""
    scenario, overload = timeline.history.scenario, timeline.history.scenario["overload"]
    starts_s = range(math.ceil(overload["start_s"]), math.floor(overload["fall_s"]))
    means = [audience.get_mean("played_s", start_s, CAPACITY_WINDOW_S) for start_s in starts_s]
    capacity = max([overload["capacity_viewers"], *means])
    node_count = sum(scenario["topology"]["cabinets"])
    percentages: dict[int, float] = {}
    has_filled = False
    for start_s in starts_s[:-AUDIENCE_WINDOW_S]:
        surviving_count = min(
            timeline.count_surviving_nodes(time_s)
            for time_s in range(start_s - OVERLOAD_RETURN_S, start_s + AUDIENCE_WINDOW_S + 1)
        )
        offered = audience.get_mean("viewer_count", start_s, AUDIENCE_WINDOW_S)
        expected = min(offered, capacity * surviving_count / node_count)
        playing = audience.get_mean("played_s", start_s, AUDIENCE_WINDOW_S)
        # The nodes have some time to admit the audience that they can serve.
        has_filled |= playing >= 0.95 * capacity or start_s >= overload["peak_s"] + FAULT_WINDOW_S
        if has_filled and expected > 0:
            percentages[start_s] = min(100, 100 * playing / expected)
    peak_s, fall_s = overload["peak_s"], overload["fall_s"]
    duration_s = max(1, math.floor(fall_s - peak_s))
    return min(percentages.values(), default=None), {
        "offered_viewers": round(audience.get_mean("viewer_count", peak_s, duration_s)),
        "most_playing": round(max(means, default=0)),
        "mean_playing": round(audience.get_mean("played_s", peak_s, duration_s)),
        "lowest_audience_at_s": min(percentages, key=percentages.__getitem__, default=None),
        "bitrate_pct": round(audience.get_bitrate_pct(peak_s, fall_s)),
    }


def count_joins(timeline: Timeline, audience: Audience, start_s: float, end_s: float) -> Json:
    """Count the joins at nodes without a fault, by their outcome."""
    history, impaired = timeline.history, index_impaired_hosts(timeline)
    late_count = round(audience.sum_values("late_join_count", start_s, end_s))
    served_count = round(audience.sum_values("served_join_count", start_s, end_s)) - late_count
    counts = Counter(served=served_count, late=late_count)
    for item in history["failure"]:
        time_s = item["time_s"]
        if item["request"] not in ("join", "rejoin") or not start_s <= time_s <= end_s:
            continue
        if item["code"] == "off_air":
            continue
        if impaired[item["host"]].overlaps(time_s, time_s + item["duration_s"]):
            continue
        # A record has the longest duration of its requests.
        if item["code"] == "overloaded" and item["has_retry_after"]:
            outcome = "refused" if item["duration_s"] <= JOIN_LIMIT_S else "late"
        elif is_handshake_refusal(history.scenario, item):
            outcome = "refused_before_handshake"
        else:
            outcome = f"{item['status']} {item['code']}".strip()
        counts[outcome] += item["count"]
    return dict(counts)


def is_caused_by_fault(timeline: Timeline, move: Move) -> bool:
    return any(
        fault.onset_s <= move.time_s <= fault.end_s + FAULT_WINDOW_S
        and move.source in fault.targets
        or move.destination in fault.targets
        and move.time_s >= fault.end_s
        for fault in timeline.faults
    )


def list_acknowledgement_delays(timeline: Timeline, start_s: float, end_s: float) -> list[float]:
    """Return the longest delay of each GOP outside fault windows, but for a session's first."""
    return [
        delay_ms / 1e3
        for session in timeline.history["session"]
        for index, delay_ms in enumerate(session["acknowledgement_delays_ms"])
        if index > 0
        and start_s <= (time_s := session["start_s"] + index * SEGMENT_S) < end_s
        and not timeline.fault_windows.overlaps(time_s, time_s + SEGMENT_S + delay_ms / 1e3)
    ]


def list_bystander_delays(timeline: Timeline, start_s: float, end_s: float) -> list[float]:
    """Return the segment delays outside fault windows of the channels that are not the load."""
    surged = {
        surge["channel"]
        for surge in timeline.history.scenario["surges"]
        if surge["at_s"] >= start_s
    }
    return [
        item.get_delay()
        for name, channel in timeline.history.channels.items()
        if channel.get("reference", name) not in surged and channel.get("start_s", 0) < start_s
        for rendition in channel["renditions"]
        for item in timeline.list_timed_segments((name, rendition))
        if start_s <= item.due_s < end_s
        and not timeline.fault_windows.overlaps(
            item.due_s, min(item.arrival_s, item.due_s + MAX_RECOVERY_S)
        )
    ]


def find_capacity_time(timeline: Timeline, audience: Audience) -> float:
    """Return when the load first caused a failed join, shedding or stalls, else its peak."""
    overload = timeline.history.scenario["overload"]
    times_s = [time_s for time_s, _ in list_shedding_times(timeline)] + [
        second
        for second in range(math.ceil(overload["peak_s"]))
        if audience.get_mean("stalled_s", second, 1)
        > MAX_IDLE_FRACTION * audience.get_mean("played_s", second, 1)
    ]
    times_s += [
        item["time_s"]
        for item in timeline.history["failure"]
        if item["request"] == "join" and item["code"] != "off_air"
    ]
    return float(min([overload["peak_s"], *(t for t in times_s if t >= overload["start_s"])]))


def measure_peer_packets(timeline: Timeline, capacity_s: float) -> tuple[float | None, Json]:
    """Return the mean rate at the peak outside faults, in percent of the rate at capacity.

    That is the highest rate up to the first sample that starts after `capacity_s`."""
    overload = timeline.history.scenario["overload"]
    totals: dict[float, Counter[str]] = defaultdict(Counter)
    for item in timeline.history["metrics"]:
        count = sum(v for name, v in item["values"].items() if name.startswith(PACKET_METRIC))
        totals[item["time_s"]].update(count=count, node_s=item["node_s"])
    # A node that did not answer counts with the mean rate of the others.
    node_count = sum(timeline.history.scenario["topology"]["cabinets"])
    samples = [
        (start_s, end_s, node_count * totals[end_s]["count"] / totals[end_s]["node_s"])
        for start_s, end_s in pairwise(sorted(totals))
        if totals[end_s]["node_s"] and not timeline.disturbances.overlaps(start_s, end_s)
    ]
    at_capacity = [
        rate
        for start_s, end_s, rate in samples
        if end_s > overload["start_s"] and start_s - (end_s - start_s) < capacity_s
    ]
    at_peak = [rate for a, b, rate in samples if overload["peak_s"] <= a < b <= overload["fall_s"]]
    if not at_capacity or not at_peak:
        return None, {}
    levels = {"at_capacity": max(at_capacity), "at_peak": statistics.mean(at_peak)}
    details = {key: round(rate) for key, rate in (levels | {"highest": max(at_peak)}).items()}
    percentage = compute_percentage(levels["at_peak"], levels["at_capacity"])
    return percentage, {"peer_packets_per_s": details}


def measure_return(timeline: Timeline, audience: Audience) -> tuple[float, Json]:
    """Return the time from the end of the overload until service is full, and stays so.

    The bitrate may follow by as long as a viewer needs to step up the whole ladder."""
    scenario = timeline.history.scenario
    start_s, end_s = scenario["overload"]["start_s"], scenario["overload"]["end_s"]
    last_s = math.floor(get_ending_time(scenario)) - 1
    normal_pct = audience.get_bitrate_pct(start_s - AUDIENCE_WINDOW_S, start_s)
    normal_fraction = audience.get_playing_fraction(start_s - AUDIENCE_WINDOW_S, start_s)
    seconds = range(math.floor(end_s), last_s - AUDIENCE_WINDOW_S + 1)
    times_s: dict[str, list[float]] = {
        "refusals": [time_s for time_s, _ in list_shedding_times(timeline) if time_s <= last_s],
        "withdrawals": [
            min(interval[1] - SEGMENT_S - 1, last_s)
            for intervals in timeline.withdrawals.values()
            for interval in intervals.intervals
            if interval[0] < last_s - AUDIENCE_WINDOW_S
        ],
        "playback": [
            second + 1
            for second in seconds
            if audience.get_playing_fraction(second, second + AUDIENCE_WINDOW_S)
            < (1 - MAX_IDLE_FRACTION) * normal_fraction
        ],
        "bitrate": [
            second + AUDIENCE_WINDOW_S
            for second in seconds
            if audience.get_bitrate_pct(second, second + AUDIENCE_WINDOW_S)
            < MIN_BITRATE_FRACTION * normal_pct
        ],
    }
    returns_s = {}
    for name, items in times_s.items():
        time_s = max([end_s, *items])
        has_returned = time_s <= last_s - (AUDIENCE_WINDOW_S if name == "playback" else SEGMENT_S)
        returns_s[name] = round(time_s - end_s, 1) if has_returned else math.inf
    step_count = max(len(item["renditions"]) for item in timeline.history.channels.values()) - 1
    adjusted = returns_s | {"bitrate": returns_s["bitrate"] - step_count * STEP_UP_S}
    final_pct = audience.get_bitrate_pct(last_s - AUDIENCE_WINDOW_S, last_s)
    return max(adjusted.values()), {"return_s": returns_s, "final_bitrate_pct": round(final_pct)}


def describe_overload(timeline: Timeline) -> tuple[Measures, Json]:
    """Return every measure but max_violations, and the figures behind them."""
    history, audience = timeline.history, Audience(timeline)
    start_s, end_s = (float(history.scenario["overload"][key]) for key in ("start_s", "end_s"))
    audience_pct, audience_details = measure_audience(timeline, audience)
    stalled_s, played_s = (
        audience.sum_values(key, start_s, end_s) for key in ("stalled_s", "played_s")
    )
    joins = count_joins(timeline, audience, start_s, end_s)
    answered_count = sum(joins.get(k, 0) for k in ("served", "refused", "refused_before_handshake"))
    moves = [
        move
        for move in list_moves_during(timeline, start_s, history.end_s)
        if not is_caused_by_fault(timeline, move)
    ]
    before = summarize_ms(list_acknowledgement_delays(timeline, 0, start_s))["p99_ms"]
    during = summarize_ms(list_acknowledgement_delays(timeline, start_s, end_s))["p99_ms"]
    capacity_s = find_capacity_time(timeline, audience)
    packet_pct, packet_details = measure_peer_packets(timeline, capacity_s)
    return_s, return_details = measure_return(timeline, audience)
    measures: Measures = {
        "max_early_refusals": sum(n for t, n in list_shedding_times(timeline) if t < start_s),
        "min_audience_pct": audience_pct,
        "max_rebuffer_pct": compute_percentage(stalled_s, stalled_s + played_s),
        "max_unanswered_join_pct": compute_percentage(
            sum(joins.values()) - answered_count, sum(joins.values())
        ),
        "max_moves": len(moves),
        "max_acknowledgement_increase_ms": during and before and max(0, during - before),
        "bystander_delay_p99_ms": summarize_ms(list_bystander_delays(timeline, start_s, end_s))[
            "p99_ms"
        ],
        "max_peer_packet_pct": packet_pct,
        "max_return_s": return_s,
    }
    details = {
        "audience": audience_details,
        "capacity_reached_at_s": capacity_s,
        "joins": joins,
        "broadcasts": dict(Counter(item["outcome"] for item in history["session"])),
        "move_causes": dict(Counter(move.cause for move in moves)),
        "acknowledgement_p99_ms": {"before": before, "during": during},
    }
    return measures, {"details": details | packet_details | return_details}
