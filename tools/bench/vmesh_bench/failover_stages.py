"""Splits segment delays into stages, from the events in the nodes' logs."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from operator import itemgetter

from .common import Json
from .history import get_base_name
from .measures import list_window_segments, summarize_ms
from .timeline import ExpectedSegment, Fault, RenditionKey, Timeline

STAGES = ("detection", "acquire", "replay", "commit", "delivery")
ALL_ROLES = ["ingest", "replica", "primary", "probe"]
MAX_REPORTED_SAMPLES = 20
EVENTS = ("lease_requested", "lease_acquired", "segment_appended", "segment_synced")
STEADY_STAGES = ("encode", "commit", "relay", "viewer_link")


def list_lost_roles(timeline: Timeline, fault: Fault, rendition: RenditionKey) -> list[str]:
    roles = timeline.get_roles(rendition[0], fault.onset_s) or {"replicas": []}
    hosts = [item.host for item in timeline.segments[rendition] if item.arrival_s <= fault.onset_s]
    processes = timeline.history.processes
    holders: dict[str, Sequence[str | None]] = {
        "ingest": timeline.list_ingest_nodes(rendition[0], fault.onset_s),
        "replica": roles["replicas"],
        "primary": [timeline.get_primary(rendition, fault.onset_s)],
        "probe": [key for key in fault.targets if processes[key]["host"] in hosts[-1:]],
    }
    lost_roles = [role for role in ALL_ROLES if not fault.targets.isdisjoint(holders[role])]
    return lost_roles or ["standby" if rendition in fault.affected_renditions else "relay"]


class StageSplitter:
    def __init__(self, timeline: Timeline) -> None:
        self._events: dict[tuple[str, str, str], list[Json]] = defaultdict(list)
        for name in EVENTS:
            for item in timeline.history[name]:
                self._events[name, item["channel"], get_base_name(item["rendition"])].append(item)
        self._cache_times_s: dict[tuple[RenditionKey, int | None, str], float] = {}
        for item in timeline.history["segment_cached"]:
            rendition = item["channel"], get_base_name(item["rendition"])
            host = timeline.history.processes[item["node"]]["host"]
            self._cache_times_s.setdefault((rendition, item["sequence"], host), item["time_s"])
        for name in EVENTS[:2]:
            for item in timeline.history[f"frame_{name}"]:
                self._events[name, item["channel"], ""].append(item)

    def split_delay(self, rendition: RenditionKey, segment: ExpectedSegment) -> Json:
        """Return the milliseconds of each stage. Time before the due time counts in none."""
        ends_s = [
            *self._find_last_acquisition(rendition, segment.arrival_s),
            *self._find_commit(rendition, segment),
            segment.arrival_s,
        ]
        stages, time_s = {}, segment.due_s
        for stage, end_s in zip(STAGES, ends_s):
            stages[f"{stage}_ms"] = 1e3 * max(0.0, end_s - time_s)
            time_s = max(time_s, end_s)
        return stages

    def find_steady_ends(self, rendition: RenditionKey, segment: ExpectedSegment) -> list[float]:
        """Return when each of STEADY_STAGES ended; nothing if an event is missing."""
        cache_s = self._cache_times_s.get((rendition, segment.sequence, segment.host), 0.0)
        if not cache_s:
            return []
        ends_s = [*self._find_commit(rendition, segment), cache_s, segment.arrival_s]
        return ends_s if all(ends_s) else []

    def _find_last_acquisition(self, rendition: RenditionKey, end_s: float) -> tuple[float, float]:
        """Return when the last lease of the frames or the rendition was requested and granted."""
        channel, name = rendition
        acquisitions = [
            (item["time_s"], log, item["node"])
            for log in ("", name)
            for item in self._events["lease_acquired", channel, log]
            if item["time_s"] <= end_s
        ]
        grant_s, log, node = max(acquisitions, default=(0.0, "", ""))
        requests = self._events["lease_requested", channel, log]
        times_s = [item["time_s"] for item in requests if item["node"] == node]
        return max((item for item in times_s if item <= grant_s), default=grant_s), grant_s

    def _find_commit(
        self, rendition: RenditionKey, segment: ExpectedSegment
    ) -> tuple[float, float]:
        """Return when the last chunk was appended, and when a second replica had synced it."""

        def list_times(name: str) -> list[float]:
            events = self._events[(name, *rendition)]
            events = [item for item in events if item["sequence"] == segment.sequence]
            events = [item for item in events if item["time_s"] <= segment.arrival_s]
            epoch = max((item["epoch"] for item in events), default=0)
            return [item["time_s"] for item in events if item["epoch"] == epoch] or [0.0]

        return list_times("segment_appended")[-1], list_times("segment_synced")[:2][-1]


def list_samples(timeline: Timeline, splitter: StageSplitter) -> Iterator[Json]:
    """Yield the samples of failover_delay_p99_ms."""
    for fault in timeline.measured_faults:
        if fault.record["liveness"] != "bounded":
            continue
        for rendition in sorted(fault.affected_renditions | fault.relayed_renditions):
            if segments := list_window_segments(timeline, fault, rendition):
                segment = max(segments, key=ExpectedSegment.get_delay)
                yield {
                    "fault": fault.get_name(),
                    "rendition": "/".join(rendition),
                    "lost_roles": list_lost_roles(timeline, fault, rendition),
                    "due_after_onset_ms": 1e3 * (segment.due_s - fault.onset_s),
                    "delay_ms": 1e3 * segment.get_delay(),
                    **splitter.split_delay(rendition, segment),
                }


def describe_failovers(timeline: Timeline, splitter: StageSplitter) -> Json:
    samples = sorted(list_samples(timeline, splitter), key=itemgetter("delay_ms"), reverse=True)
    delays_s: dict[str, list[float]] = defaultdict(list)
    for sample in samples:
        delays_s["+".join(sample["lost_roles"])].append(sample["delay_ms"] / 1e3)
    return {
        "by_lost_roles": {roles: summarize_ms(items) for roles, items in sorted(delays_s.items())},
        "worst": samples[:MAX_REPORTED_SAMPLES],
    }


def describe_steady_stages(timeline: Timeline, splitter: StageSplitter) -> Json:
    durations_s: dict[str, list[float]] = defaultdict(list)
    for rendition, segment in timeline.steady_segments:
        if ends_s := splitter.find_steady_ends(rendition, segment):
            for stage, start_s, end_s in zip(STEADY_STAGES, [segment.due_s, *ends_s], ends_s):
                durations_s[stage].append(end_s - start_s)
            for name, end_s in zip(("until_appended", "until_synced", "until_cached"), ends_s):
                durations_s[name].append(end_s - segment.due_s)
    return {stage: summarize_ms(items) for stage, items in durations_s.items()}


def format_stages(report: Json) -> list[str]:
    lines = []
    if steady := report["steady_stages"]:
        stages = ", ".join(
            f"{stage} {steady[stage]['p50_ms']:.0f}/{steady[stage]['p99_ms']:.0f}"
            for stage in STEADY_STAGES
        )
        lines.append(f"stages of the steady delay, p50/p99 in ms: {stages}")
    if samples := report["failovers"]["worst"]:
        stages = ", ".join(f"{stage} {samples[0][f'{stage}_ms']:.0f}" for stage in STAGES)
        lines.append(
            f"worst of {report['failover_delay']['count']} failover delays: "
            f"{samples[0]['delay_ms']:.0f} ms ({stages})"
        )
    return lines
