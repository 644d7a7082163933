"""Checks a history, and writes report.json and the timeline plot."""

import math
from collections import Counter
from pathlib import Path
from typing import Any

from . import liveness_checks
from .checks import find_violations
from .common import INFINITE, RETENTION_S, Json, write_json
from .failover_stages import (
    StageSplitter,
    describe_failovers,
    describe_steady_stages,
    format_stages,
)
from .history import History
from .measures import (
    Measures,
    compute_percentile,
    describe_fault,
    measure_run,
    merge_histograms_ms,
    summarize_response_times,
)
from .node_costs import format_channel_cost, summarize_node_costs
from .overload_measures import describe_overload
from .scenario import PROBE_INTERVAL_KEYS
from .subject import format_subject, summarize_subject
from .time_table import describe_time, sum_experiences
from .time_table_text import format_time_table
from .timeline import Timeline
from .violations import Violation

MAX_EXAMPLES_PER_PROMISE = 50
# In overload, viewers have seconds of buffer and of timeouts, and no delay is measured tightly.
MAX_OVERLOAD_LATENESS_MS = 250
MAX_WAIT_LEAD_S = 3
REPORTED_FIELDS = ("promise", "time_s", "message")


def measure_lateness_ms(history: History, record_type: str = "summary") -> float:
    """Return the p99 lateness of viewers or of broadcasters and probes, whichever is worse."""
    histograms = [
        [item["lateness_us"] for item in history[record_type] if item["has_viewers"] == has_viewers]
        for has_viewers in (False, True)
    ]
    return max(compute_percentile(merge_histograms_ms(item), 0.99) or 0 for item in histograms)


def summarize_links(history: History) -> Json:
    """Return the totals of the vmesh-link processes; nothing if the run needed none."""
    if not (records := history["link_emulator"]):
        return {}
    lateness = merge_histograms_ms(item["lateness_us"] for item in records)
    counted = ("packet_count", "byte_count", "lost_count", "overflow_count")
    return {key: sum(item[key] for item in records) for key in counted} | {
        "max_packet_bytes": max(item["max_packet_bytes"] for item in records),
        "lateness_p99_ms": compute_percentile(lateness, 0.99) or 0,
        "lateness_max_ms": max(lateness, default=0),
    }


def list_invalid_reasons(history: History) -> list[str]:
    reasons = [item["reason"] for item in history["invalid"]]
    runs, shard_count = history["run"], history.run.get("shard_count", 1)
    if len(runs) != shard_count or len({item["start_unix_s"] for item in runs}) != 1:
        reasons.append(f"found {len(runs)} histories, expected {shard_count} with one start time")
    process_count = sum(item["process_count"] for item in runs)
    if len(history["summary"]) != process_count:
        reasons.append(f"{len(history['summary'])} of {process_count} generator processes finished")
    occurrences = {(item["id"], item["repeat_index"]): item for item in history["fault"]}
    counts = Counter(fault_id for fault_id, _ in occurrences)
    for fault in history.scenario["faults"]:
        if (count := counts[fault["id"]]) != fault["repeat"]["times"]:
            reasons.append(
                f"fault id={fault['id']} fired {count} of {fault['repeat']['times']} times"
            )
    for (fault_id, index), item in occurrences.items():
        if item["is_external"] and not item.get("is_confirmed"):
            reasons.append(
                f"onsets.json lacks the real onset of id={fault_id} repeat_index={index}"
            )
    if history.scenario["subject"] and not summarize_subject(history):
        reasons.append("no sample of the subject follows half of duration_s and the faults")
    limit_ms = history.scenario["pass"]["steady_delay_p99_ms"]
    summary_type = "early_summary" if history.scenario["overload"] else "summary"
    lateness_ms = measure_lateness_ms(history, summary_type)
    if limit_ms is not None and lateness_ms > limit_ms / 10:
        reasons.append(f"the generator ran {lateness_ms} ms late at p99, limit {limit_ms / 10} ms")
    if links := summarize_links(history):
        limit_ms = limit_ms or 1e3 * liveness_checks.NORMAL_DELAY_S
        if (lateness_ms := links["lateness_p99_ms"]) > limit_ms / 10:
            reasons.append(f"vmesh-link ran {lateness_ms} ms late at p99, limit {limit_ms / 10} ms")
        if links["overflow_count"]:
            reasons.append(f"vmesh-link's queues overflowed by {links['overflow_count']} packets")
    return reasons


def list_failed_limits(limits: Json, measures: Measures) -> list[str]:
    """A measure without a sample fails no limit; the report lists it as unmeasured."""
    failures = []
    for key, limit in limits.items():
        value = measures[key]
        if limit is not None and value is not None:
            is_minimum = key.startswith("min_")
            if value < limit - 1e-6 if is_minimum else value > limit + 1e-6:
                bound = "at least" if is_minimum else "at most"
                failures.append(f"{key}={value:.6g}, expected {bound} {limit}")
    return failures


def list_notes(history: History) -> list[str]:
    notes = [item["description"] for item in history["emulation"]]
    if not history["logs_collected"]:
        notes.append("no node logs: P1 is not checked, and P11 and P12 use polled roles")
    elif skew_s := history["logs_collected"][0].get("skew_s"):
        notes.append(f"logs of other hosts: P1 and P2 allow {skew_s * 1e3:.0f} ms of clock skew")
    notes += [
        f"probes: thinned to {key}={value:g}"
        for key in PROBE_INTERVAL_KEYS
        if (value := history.scenario["probes"][key]) != 1
    ]
    if not history.scenario["probes"]["enabled"]:
        notes.append("probes: none, so only acknowledgements and leases are checked")
    if history.scenario["duration_s"] <= RETENTION_S:
        notes.append("max_rss_growth_pct: from half of duration_s, which is under one retention")
    return list(dict.fromkeys(notes))


def summarize_load(history: History) -> Json:
    seconds = sum_experiences(history)
    failures: Counter[str] = Counter()
    for item in history["failure"]:
        failures[f"{item['request']} {item['status']} {item['code']}".strip()] += item["count"]
    return {
        "generator_lateness_p99_ms": measure_lateness_ms(history),
        "peak_viewers": max((item["viewer_count"] for item in seconds.values()), default=0),
        "peak_requests_per_s": max((item["request_count"] for item in seconds.values()), default=0),
        "segment_response_count": sum(item["segment_count"] for item in seconds.values()),
        "segment_bytes": sum(item["segment_bytes"] for item in seconds.values()),
        "recomputed_segment_count": len(history["segment"]),
        "failed_requests": dict(failures.most_common()),
        "seconds": seconds,
    }


def round_numbers(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: round_numbers(item) for key, item in value.items()}
    if isinstance(value, list):
        return [round_numbers(item) for item in value]
    if not isinstance(value, float):
        return value
    return INFINITE if value == math.inf else round(value, 4 if abs(value) >= 0.01 else 6)


def describe_violations(violations: list[Violation]) -> Json:
    counts: Counter[str] = Counter()
    examples = []
    for violation in violations:
        counts[violation.promise] += 1
        if counts[violation.promise] <= MAX_EXAMPLES_PER_PROMISE:
            examples.append({key: getattr(violation, key) for key in REPORTED_FIELDS})
    return {"violation_counts": dict(counts), "violations": examples}


def judge_measures(limits: Json, measures: Measures, invalid_reasons: list[str]) -> Json:
    failed_limits = list_failed_limits(limits, measures)
    return {
        "valid": not invalid_reasons,
        "passed": not invalid_reasons and not failed_limits,
        "invalid_reasons": invalid_reasons,
        "failed_limits": failed_limits,
        "unmeasured_limits": [
            key for key, limit in limits.items() if limit is not None and measures[key] is None
        ],
        "measured": measures,
        "limits": limits,
    }


def report_overload(timeline: Timeline, violations: list[Violation]) -> Json:
    """Return the verdict on the part of the run from overload.start_s."""
    measures, details = describe_overload(timeline)
    measures = {"max_violations": len(violations), **measures}
    reasons = []
    if (lateness_ms := measure_lateness_ms(timeline.history)) > MAX_OVERLOAD_LATENESS_MS:
        limit = f"limit {MAX_OVERLOAD_LATENESS_MS} ms"
        reasons.append(f"the generator ran {lateness_ms} ms late at p99, {limit}")
    limits = timeline.history.scenario["overload"]["pass"]
    return judge_measures(limits, measures, reasons) | describe_violations(violations) | details


def create_report(timeline: Timeline) -> Json:
    history, limits = timeline.history, timeline.history.scenario["pass"]
    findings = find_violations(timeline)
    proven = [item for item in findings if item.is_proven]
    # A violation has the time at which a wait began, which can precede the overload that caused it.
    split_s = timeline.overload_start_s - MAX_WAIT_LEAD_S
    violations = [item for item in proven if item.time_s < split_s]
    faults = [describe_fault(timeline, fault) for fault in timeline.faults]
    measures, details = measure_run(timeline, faults)
    measures = {"max_violations": len(violations), **measures}
    invalid_reasons = list_invalid_reasons(history) + [
        f"{promise} is unchecked: the source was withdrawn, so it needs the nodes' logs"
        for promise in sorted({item.promise for item in findings if not item.is_proven})
    ]
    splitter = StageSplitter(timeline)
    verdict = judge_measures(limits, measures, invalid_reasons)
    if history.scenario["overload"]:
        overload = report_overload(timeline, proven[len(violations) :])
        verdict |= {
            "valid": verdict["valid"] and overload["valid"],
            "passed": verdict["passed"] and overload["passed"],
            "passed_before_overload": verdict["passed"],
            "overload": overload,
        }
    report: Json = round_numbers(
        {
            "name": history.scenario["name"],
            **verdict,
            "unchecked_promises": [] if history["logs_collected"] else ["P1", "P2"],
            **describe_violations(violations),
            "faults": faults,
            **details,
            "steady_stages": describe_steady_stages(timeline, splitter),
            "failovers": describe_failovers(timeline, splitter),
            "time_table": describe_time(timeline, splitter),
            "response_times": summarize_response_times(history),
            "node_costs": summarize_node_costs(history),
            "load": summarize_load(history),
            "links": summarize_links(history),
            "emulations": list_notes(history),
            "hardware": [
                {key: value for key, value in item.items() if key not in ("type", "time_s")}
                for item in history["hardware"]
            ],
        }
    )
    return report


def write_report(history: History, directory: Path) -> Json:
    timeline = Timeline(history)
    report = create_report(timeline)
    (directory / "table.md").write_text(format_time_table(report, history.scenario))
    seconds = report["load"].pop("seconds")
    write_json(directory / "report.json", report)
    try:
        # A generator host needs no matplotlib.
        from .plot import draw_timeline
    except ImportError as error:
        print(f"no timeline.png: {error}; install python3-matplotlib")
    else:
        draw_timeline(timeline, seconds, directory / "timeline.png")
    return report


def format_measures(report: Json) -> list[str]:
    lines = []
    for key, value in report["measured"].items():
        limit = report["limits"][key]
        if value is None and limit is None:
            continue
        text = "-" if value is None else f"{value:g}"
        lines.append(f"{key:30}{text:>10}" + ("" if limit is None else f"   limit {limit:g}"))
    return lines


def format_findings(report: Json) -> list[str]:
    lines = [f"violations: {report['violation_counts']}"] if report["violation_counts"] else []
    for item in report["violations"][:10]:
        lines.append(f"{item['promise']} at {item['time_s']:.2f} s: {item['message']}")
    lines += [f"invalid: {reason}" for reason in report["invalid_reasons"][:20]]
    return lines + [f"failed: {failure}" for failure in report["failed_limits"]]


def format_summary(report: Json) -> str:
    lines = format_measures(report)
    lines.append(f"moves without a fault: {report['moves_without_fault']}")
    if report["max_fan_in"]:
        lines.append(f"most peers of one node for one channel: {report['max_fan_in']}")
    lines += format_stages(report)
    lines += format_subject(report["subject"]) if report["subject"] else []
    lines += format_channel_cost(report["node_costs"])
    lines += [f"unchecked without the nodes' logs: {item}" for item in report["unchecked_promises"]]
    lines += format_findings(report)
    if overload := report.get("overload"):
        outcome = "passed" if report["passed_before_overload"] else "not passed"
        lines += [f"before the overload: {outcome}", "", "from the start of the overload:"]
        lines += format_measures(overload)
        lines += [f"{key}: {value}" for key, value in overload["details"].items()]
        lines += format_findings(overload)
    lines.append("PASSED" if report["passed"] else "FAILED" if report["valid"] else "INVALID")
    return "\n".join(lines)
