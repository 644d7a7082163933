"""Checks of when clients were served."""

import math
from collections import Counter, defaultdict

from .audit_checks import index_events
from .common import FAULT_WINDOW_S, MAX_RECOVERY_S, SEGMENT_S, Json
from .history import History, get_base_name, get_segment_key
from .plan import get_mean_bitrate_bps
from .timeline import (
    OVERLOAD_CODES,
    OVERLOAD_THRESHOLD,
    RESUME_LIMIT_S,
    IntervalSet,
    Timeline,
    get_refusal_time_s,
)
from .violations import Violation, Violations, format_segment

LISTING_LIMIT_S, ENDED_LISTING_LIMIT_S, ABANDONED_LISTING_LIMIT_S = 6, 4, 15
STEADY_ACKNOWLEDGEMENT_LIMIT_S = 1
JOIN_LIMIT_S = 2
CATCH_UP_S = 10
# After catch-up, a delay is normal up to this, or up to the scenario's steady limit.
NORMAL_DELAY_S = 1
OVERLOAD_RETURN_S = 15
MIN_AUDIENCE_FRACTION = 0.9
MAX_INITIAL_BUFFER_S = 3 * SEGMENT_S
# Upper bounds of the CPU seconds that HTTPS viewers and the replication of channels need. They are
# 1.5 times the slowest measurement in journal/overload-controller.md.
MAX_CPU_S_PER_BIT, MAX_CPU_S_PER_VIEWER_S, MAX_CPU_S_PER_JOIN = 80e-12, 130e-6, 1e-3
MAX_CORES_PER_LADDER_KBPS = 30e-6
STATUS_TIMEOUT, STATUS_CLOSED = -1, 0


def check_live_edge(timeline: Timeline) -> Violations:
    """P9: no probe waits over 4 s for the live edge to advance."""
    for rendition in timeline.renditions:
        for item in timeline.list_timed_segments(rendition):
            wait_s = timeline.measure_wait(rendition[0], item.wait_start_s, item.arrival_s)
            if wait_s > MAX_RECOVERY_S:
                message = f"{'/'.join(rendition)} did not advance for {wait_s:.2f} s"
                yield Violation("P9", item.wait_start_s, message)
            if wait_s == math.inf:
                break


def index_ready_times(history: History) -> dict[int, float]:
    """Map each session to its first READY.

    That is the order in which a channel saves sessions. Under overload it can differ from the
    schedule, because a broadcaster still retries when the channel's next one starts.
    """
    times_s = {item["session_id"]: item["start_s"] for item in history["session"]}
    events = (item for item in reversed(history["ingest"]) if item["event"] == "ready")
    return times_s | {item["session_id"]: item["time_s"] for item in events}


def check_source_frames(timeline: Timeline) -> Violations:
    """P7: every acknowledged frame is in a source segment in time."""
    history = timeline.history
    if not history.scenario["probes"]["enabled"]:
        return
    list_times = history.get_first_times("entry")
    sync_times = index_events(timeline, "segment_synced")
    sources = {
        (item["session_id"], item["first_frame_index"]): item
        for item in history["segment"]
        if get_base_name(item["rendition"]) == "source" and item["verdict"] == "correct"
    }
    ready_times = index_ready_times(history)
    last_positions: dict[str, tuple[float, int]] = defaultdict(lambda: (-math.inf, 0))
    sequences: dict[str, set[int]] = defaultdict(set)
    for (session_id, first), source in sources.items():
        name = source["channel"]
        last_positions[name] = max(last_positions[name], (ready_times[session_id], first))
        sequences[name].add(source["sequence"])
    for name, channel in history.channels.items():
        gop_frames = round(channel["fps"] * SEGMENT_S)
        for item in timeline.segments[name, "source"]:
            session, first = item.session, item.first_frame_index
            count = min(gop_frames, session["acknowledged_count"] - first)
            if count <= 0:
                continue
            segment = sources.get((session["session_id"], first))
            listed_s = (
                list_times.get(get_segment_key(segment), item.arrival_s) if segment else math.inf
            )
            is_withdrawn = bool(segment) and timeline.is_withdrawn((name, "source"), item)
            if segment and is_withdrawn:
                # Nodes refused the playlist, so the time of the second copy stands for the listing.
                copies_s = sorted(sync_times[name, "source", segment["sequence"]].values())
                listed_s = copies_s[1] if len(copies_s) > 1 else listed_s
            limit_s = LISTING_LIMIT_S
            start_s = item.due_s + session["acknowledgement_delays_ms"][first // gop_frames] / 1e3
            if count < gop_frames:
                is_ended = session["outcome"] == "ended"
                limit_s = ENDED_LISTING_LIMIT_S if is_ended else ABANDONED_LISTING_LIMIT_S
                start_s = max(start_s, session["time_s"])
            frames = f"{name} session {session['session_id']} frames {first} to {first + count - 1}"
            if segment and segment["frame_count"] < count:
                yield Violation(
                    "P7", listed_s, f"{frames}: only {segment['frame_count']} are saved"
                )
            elif not segment and (ready_times[session["session_id"]], first) < last_positions[name]:
                gap = sorted(set(range(max(sequences[name]))) - sequences[name])
                detail = f"lost, or in the unfetched segments {gap}" if gap else "lost"
                yield Violation("P7", start_s, f"{frames}: {detail}, since later frames are saved")
            elif timeline.measure_wait(name, start_s, min(listed_s, history.end_s)) > limit_s:
                is_proven = not is_withdrawn or bool(history["logs_collected"])
                detail = f"not listed in {limit_s} s" + ("" if segment else ", and never fetched")
                yield Violation("P7", start_s, f"{frames}: {detail}", is_proven)


def check_acknowledgements(timeline: Timeline) -> Violations:
    """P13: acknowledgements take at most 1 s, or 4 s in a fault."""
    for session in timeline.history["session"]:
        channel = session["channel"]
        for index, delay_ms in enumerate(session["acknowledgement_delays_ms"]):
            # The slowest frame of the GOP was sent between these two times.
            first_s = session["start_s"] + index * SEGMENT_S
            last_s, delay_s = first_s + SEGMENT_S, delay_ms / 1e3
            is_disturbed = timeline.fault_windows.overlaps(first_s, last_s + delay_s)
            limit_s = MAX_RECOVERY_S if is_disturbed else STEADY_ACKNOWLEDGEMENT_LIMIT_S
            waits_s = [timeline.measure_wait(channel, t, t + delay_s) for t in (first_s, last_s)]
            if min(waits_s) > limit_s:
                message = f"{channel}: an acknowledgement took {delay_s} s, limit {limit_s} s"
                yield Violation("P13", first_s, message)


def check_sessions(timeline: Timeline) -> Violations:
    """P13 and P21: a session ends only as its broadcaster or a second publisher ends it."""
    for session in timeline.history["session"]:
        channel, outcome, time_s = session["channel"], session["outcome"], session["time_s"]
        name = f"{channel} session {session['session_id']}"
        fps = timeline.history.channels[channel]["fps"]
        acknowledged_s = session["start_s"] + session["acknowledged_count"] / fps
        wait_s = timeline.measure_wait(channel, acknowledged_s, time_s)
        starts_s = [item["start_s"] for item in timeline.sessions[channel]]
        if outcome == "refused":
            continue
        is_replaced = any(session["start_s"] < start_s <= time_s + 0.1 for start_s in starts_s)
        if outcome == "vanished" and session["ending"] == "fenced":
            if timeline.get_liveness_start(channel, time_s - MAX_RECOVERY_S, time_s) < time_s - 1:
                yield Violation("P21", time_s, f"{name} was not fenced by the second publisher")
        elif outcome in ("unfinished", "vanished") and wait_s > MAX_RECOVERY_S:
            yield Violation("P13", acknowledged_s, f"{name}: no acknowledgement for {wait_s:.1f} s")
        elif outcome == "rejected" and not is_replaced:
            yield Violation("P21", time_s, f"{name} got a final error")
        elif outcome == "closed" and not is_replaced:
            if timeline.get_liveness_start(channel, acknowledged_s, time_s) == acknowledged_s:
                yield Violation("P13", time_s, f"{name} was closed while its broadcaster ran")


def check_retention(timeline: Timeline) -> Violations:
    """P3: retries for a retained segment succeed within 4 s."""
    for item in timeline.history["unavailable"]:
        start_s, end_s = item["time_s"], item["time_s"] + MAX_RECOVERY_S
        if item["status"] == 503 and timeline.overload.overlaps(start_s, end_s):
            continue
        if timeline.get_liveness_start(item["channel"], start_s, end_s) == start_s:
            name = format_segment(get_segment_key(item))
            yield Violation("P3", start_s, f"{name}: 4 s of retries ended with {item['status']}")


def index_impaired_hosts(timeline: Timeline) -> dict[str, IntervalSet]:
    """Map each host to the times in which a fault excuses it from answering."""
    intervals: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for fault in timeline.faults:
        for host in {timeline.history.processes[target]["host"] for target in fault.targets}:
            intervals[host].append((fault.onset_s, fault.end_s + FAULT_WINDOW_S))
    return defaultdict(lambda: IntervalSet([]), {k: IntervalSet(v) for k, v in intervals.items()})


def is_handshake_refusal(scenario: Json, failure: Json) -> bool:
    """P10's limit: past its budget of handshakes, a node closes a connection before that."""
    return bool(
        scenario["allows_closed_handshakes"]
        and failure["code"] == "closed_in_handshake"
        and failure["duration_s"] <= JOIN_LIMIT_S
    )


def check_joins(timeline: Timeline) -> Violations:
    """P10: a join gets service, or 503 with Retry-After, within 2 s."""
    history = timeline.history
    impaired = index_impaired_hosts(timeline)
    for item in history["failure"]:
        status, start_s = item["status"], item["time_s"]
        if item["request"] not in ("join", "rejoin"):
            continue
        if impaired[item["host"]].overlaps(start_s, start_s + item["duration_s"]):
            continue
        if is_handshake_refusal(history.scenario, item):
            continue
        name = f"{item['count']} joins of {item['channel']} at host {item['host']}"
        if item["duration_s"] > JOIN_LIMIT_S:
            detail = f", {item['connect_s']:.1f} s of it to connect" if "connect_s" in item else ""
            yield Violation("P10", start_s, f"{name} took {item['duration_s']:.1f} s{detail}")
        elif status != STATUS_TIMEOUT and not (status == 503 and item["has_retry_after"]):
            outcome = "a closed connection" if status == STATUS_CLOSED else f"status={status}"
            yield Violation("P10", start_s, f"{name} got {outcome} and no Retry-After")
    for offer in history["offer"]:
        names = history.channels[offer["channel"]]["renditions"]
        offered = set(map(get_base_name, offer["renditions"]))
        if offered == {"source"} and history.is_on_demand(offer["channel"]):
            continue
        # CPU overload leaves the source, which is not encoded, so order is checked below it.
        presence = [name in offered for name in names[1:]]
        if offered and (names[-1] not in offered or presence != sorted(presence)):
            message = f"{offer['channel']} offers {sorted(offered)}: not withdrawn from the top"
            yield Violation("P10", offer["time_s"], message)


def check_catch_up(timeline: Timeline) -> Violations:
    """P14: 10 s after recovery, the delay is normal again."""
    steady_limit_ms = timeline.history.scenario["pass"]["steady_delay_p99_ms"] or 0
    limit_s = max(NORMAL_DELAY_S, steady_limit_ms / 1e3)
    slack_s = MAX_RECOVERY_S + CATCH_UP_S - FAULT_WINDOW_S
    recovering = IntervalSet([(a, b + slack_s) for a, b in timeline.fault_windows.intervals])
    settled = IntervalSet([(b, b + FAULT_WINDOW_S) for _, b in recovering.intervals])
    for rendition in timeline.renditions:
        for item in timeline.list_timed_segments(rendition):
            if item.due_s not in settled or item.get_delay() <= limit_s:
                continue
            span = item.due_s, item.due_s + limit_s
            if not recovering.overlaps(*span) and not timeline.overload.overlaps(*span):
                message = f"{'/'.join(rendition)} still has a delay of {item.get_delay():.2f} s"
                yield Violation("P14", item.due_s, message)
                break


def is_over_capacity(timeline: Timeline, second: int, viewer_bps: float) -> bool:
    """Estimate whether the encoders or the uplinks are overloaded."""
    history, topology = timeline.history, timeline.history.scenario["topology"]
    # Each rendition leaves its producer for three replicas, and then reaches each cabinet.
    copy_count = 3 + len(topology["cabinets"])
    ladder_kbps = sum(sum(channel["ladder_kbps"]) for channel in history.channels.values())
    uplink_bps = (topology["node_uplink_mbps"] or math.inf) * 1e6
    uplink_count: float = (viewer_bps + copy_count * 1e3 * ladder_kbps) / uplink_bps
    max_count = OVERLOAD_THRESHOLD * timeline.count_surviving_nodes(second)
    return uplink_count >= max_count or timeline.are_encoders_overloaded(second)


def list_cpu_overloads(
    timeline: Timeline, max_viewer_cores: dict[int, float]
) -> list[tuple[float, float]]:
    """Return the intervals in which the nodes used 70% of their quotas over one segment duration.

    Use beyond an upper bound of the demand is waste, and does not count. `max_viewer_cores` has the
    viewers' part of that bound for each second."""
    history = timeline.history
    node_cores = history.scenario["topology"]["node_cores"] or math.inf
    channel_cores = sum(
        sum(item["encode_cores"]) + MAX_CORES_PER_LADDER_KBPS * sum(item["ladder_kbps"])
        for item in history.channels.values()
    )
    samples = [(item["time_s"], item.get("node_cpu_s", 0)) for item in history["resources"]]
    intervals = []
    for previous, (start_s, start_cpu_s), (end_s, end_cpu_s) in zip(
        samples, samples[1:], samples[3:]
    ):
        if start_cpu_s < previous[1]:  # The sample misses a node, which the next may include.
            continue
        seconds = range(math.floor(start_s), math.ceil(end_s) + 1)
        max_cores = channel_cores + max(max_viewer_cores.get(second, 0) for second in seconds)
        cores = min((end_cpu_s - start_cpu_s) / (end_s - start_s), max_cores)
        if cores / node_cores >= OVERLOAD_THRESHOLD * timeline.count_surviving_nodes(end_s):
            intervals.append((start_s, end_s))
    return intervals


def get_initial_buffer_s(group: Json) -> float:
    """Return a lower bound of the media that a viewer of `group` fetches when it joins."""
    return float(min(group["behind_live_s"][0], MAX_INITIAL_BUFFER_S))


def check_shedding(timeline: Timeline) -> Violations:
    """P15: nothing is refused or withdrawn below 70% of capacity, or 15 s after overload."""
    history, scenario = timeline.history, timeline.history.scenario
    bitrates = {item["group"]: get_mean_bitrate_bps(scenario, item) for item in scenario["viewers"]}
    viewer_counts: dict[tuple[int, str], float] = defaultdict(float)
    for record in history["interval"]:
        for group, experience in record["groups"].items():
            viewer_counts[round(record["time_s"]), group] += experience["viewer_count"]
    buffers_s = {item["group"]: get_initial_buffer_s(item) for item in scenario["viewers"]}
    demand_bps: dict[int, float] = defaultdict(float)
    max_viewer_cores: dict[int, float] = defaultdict(float)
    for (second, group), count in viewer_counts.items():
        arrival_count = max(0, count - viewer_counts.get((second - 1, group), 0))
        group_bps = (count + arrival_count * buffers_s[group]) * bitrates[group]
        demand_bps[second] += group_bps
        max_viewer_cores[second] += (
            MAX_CPU_S_PER_BIT * group_bps
            + MAX_CPU_S_PER_VIEWER_S * count
            + MAX_CPU_S_PER_JOIN * arrival_count
        )
    # These faults reduce capacity by an amount that the estimate does not model.
    kinds = ("cpu_limit", "degrade_link", "disk")
    busy = [(item.onset_s, item.end_s) for item in timeline.faults if item.record["kind"] in kinds]
    busy += [
        (second - 1, second + 1)
        for second in range(math.ceil(history.end_s) + 1)
        if is_over_capacity(timeline, second, demand_bps[second])
    ]
    busy += list_cpu_overloads(timeline, max_viewer_cores)
    if scenario["overload"]:
        busy.append((scenario["overload"]["start_s"], scenario["overload"]["end_s"]))
    excused = IntervalSet([(start_s, end_s + OVERLOAD_RETURN_S) for start_s, end_s in busy])
    refusals: list[Json] = [item for item in history["failure"] if item["code"] in OVERLOAD_CODES]
    impaired = index_impaired_hosts(timeline)
    refusals += [
        item
        for item in history["failure"]
        if is_handshake_refusal(scenario, item) and item["time_s"] not in impaired[item["host"]]
    ]
    reported = set()
    for item in history["session"]:
        if item["outcome"] == "refused" and item["time_s"] not in excused:
            message = f"{item['channel']}: a broadcast was refused without overload"
            yield Violation("P15", item["time_s"], message)
    for item in refusals:
        time_s = get_refusal_time_s(item)
        if time_s not in excused and item["channel"] not in reported:
            reported.add(item["channel"])
            message = f"{item['channel']}: {item['request']} got {item['code']} without overload"
            yield Violation("P15", time_s, message)
    for rendition, withdrawals in timeline.withdrawals.items():
        for start_s, end_s in withdrawals.intervals:
            # The ends of a withdrawal include a margin for sampling.
            times_s = start_s + 3, min(end_s, history.end_s) - 3
            if rendition[0] not in reported and any(time_s not in excused for time_s in times_s):
                reported.add(rendition[0])
                message = f"{'/'.join(rendition)} is withdrawn without overload"
                yield Violation("P15", times_s[0], message)


def check_resumption(timeline: Timeline) -> Violations:
    """P23: with two intact replicas, a channel resumes by itself, whatever a fault's `liveness`."""
    for fault in timeline.faults:
        if fault.record["kind"] not in ("crash", "restart", "power_loss"):
            continue
        is_restart = fault.record["kind"] != "power_loss" and fault.end_s < math.inf
        limit_s = MAX_RECOVERY_S if is_restart else RESUME_LIMIT_S
        start_s = fault.end_s if fault.end_s < math.inf else fault.onset_s
        end_s = start_s + limit_s
        impaired = {
            node
            for item in timeline.faults
            if item.onset_s <= end_s and (item.end_s > start_s or item.record["kind"] == "disk")
            for node in item.targets
        }
        for session in timeline.history["session"]:
            channel = session["channel"]
            on_air_s = session["frame_count"] / timeline.history.channels[channel]["fps"]
            is_on_air = session["start_s"] <= start_s and end_s <= session["start_s"] + on_air_s
            roles = timeline.get_roles(channel, fault.onset_s)
            replicas = set(roles["replicas"] if roles else [])
            if not is_on_air or not replicas & fault.targets or len(replicas - impaired) < 2:
                continue
            if timeline.find_resume_time(channel, start_s) > end_s:
                message = f"{channel} did not resume within {limit_s} s of {fault.get_name()}"
                yield Violation("P23", start_s, message)


def find_merge_times(timeline: Timeline) -> dict[str, float]:
    """Return, by channel, the earliest time at which a merge may have renamed its renditions.

    The scenario's faults imply some merges. A controller also merges if an overload silences the
    third replica. Such a merge counts only if one of its survivors had lost power."""
    merges = [(f.end_s, channel) for f in timeline.faults for channel in f.merged_channels]
    power_losses = [f for f in timeline.faults if f.record["kind"] == "power_loss"]
    for merge in timeline.history["frame_tails_merged"]:
        fields = dict(field.split("=") for field in merge["detail"].split(", "))
        survivors = set(fields["replicas"].strip("[]").split(",")) - {fields["excluded_replica"]}
        if any(f.targets & survivors and f.end_s < merge["time_s"] for f in power_losses):
            merges.append((merge["time_s"], merge["channel"]))
    return {channel: time_s for time_s, channel in sorted(merges, reverse=True)}


def check_playlist_ends(timeline: Timeline) -> Violations:
    """P8 and P20: a playlist ends only after a merge, and then for good."""
    list_times = timeline.history.get_first_times("entry")
    merge_times = find_merge_times(timeline)
    for end in timeline.history["playlist_end"]:
        key, time_s = get_segment_key(end), end["time_s"]
        if time_s <= merge_times.get(key[0], math.inf):
            yield Violation("P20", time_s, f"the playlist ended at {format_segment(key)}")
        if (*key[:2], key[2] + 1) in list_times:
            yield Violation("P8", time_s, f"{format_segment(key)} ended a playlist that went on")


def check_audience(timeline: Timeline) -> Violations:
    """P24: under overload without a fault, 90% of the most viewers that played still play."""
    history = timeline.history
    scored = {group["group"] for group in history.scenario["viewers"] if group["scored"]}
    totals: dict[int, Counter[str]] = defaultdict(Counter)
    for record in history["interval"]:
        for group in scored & record["groups"].keys():
            totals[round(record["time_s"])].update(record["groups"][group])
    peak_count = 0.0
    for second in range(1, math.floor(history.scenario["duration_s"])):
        # Viewers that leave take their share of the peak with them. If many do, it is unknown.
        present_count, previous_count = (totals[t]["viewer_count"] for t in (second, second - 1))
        staying_fraction = min(1, present_count / max(previous_count, 1))
        # A second's played time is the mean number of viewers that play.
        playing_count = totals[second]["played_s"]
        peak_count = max(peak_count * staying_fraction, playing_count)
        if second in timeline.disturbances or staying_fraction < MIN_AUDIENCE_FRACTION:
            peak_count = 0
        if second in timeline.overload and playing_count < MIN_AUDIENCE_FRACTION * peak_count - 1:
            message = f"{playing_count:.0f} viewers play under overload, after {peak_count:.0f}"
            yield Violation("P24", second, message)
            peak_count = 0


CHECKS = (
    check_live_edge,
    check_source_frames,
    check_acknowledgements,
    check_sessions,
    check_retention,
    check_joins,
    check_catch_up,
    check_shedding,
    check_resumption,
    check_playlist_ends,
    check_audience,
)
