"""Measures where the time goes: the phases, the hosts' cores, and the causes of the tail."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import itemgetter

from .common import SEGMENT_S, STOPPING_KINDS, Json
from .failover_stages import STEADY_STAGES, StageSplitter
from .history import History
from .measures import merge_histograms_ms, summarize_counts_ms, summarize_ms
from .scenario import get_overload_start
from .timeline import ExpectedSegment, Fault, RenditionKey, Timeline
from .usage import CPU_FIELDS, average_metrics

TIMELINE_STEP_S = 10
PEAK_FRACTION = 0.9  # The peak is the seconds with this share of the most viewers.
HIGH_STEAL_FRACTION, HIGH_BUSY_FRACTION = 0.1, 0.9
MAX_BASELINE_SEGMENT_COUNT = 20_000


def get_cpu_fraction(samples: Sequence[Json], *fields: str) -> float:
    total_ms = sum(item[name] for item in samples for name in CPU_FIELDS)
    return float(sum(item[name] for item in samples for name in fields) / max(1, total_ms))


def get_busy_fraction(samples: Sequence[Json]) -> float:
    return 1 - get_cpu_fraction(samples, "idle", "iowait")


def sum_experiences(history: History) -> dict[int, Counter[str]]:
    """Return the totals of all clients in each second."""
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    for item in history["interval"]:
        totals = seconds[math.floor(item["time_s"] + 0.01)]
        totals.update(request_count=item["playlist_count"] + item["segment_count"])
        totals.update(segment_count=item["segment_count"], segment_bytes=item["segment_bytes"])
        for experience in item["groups"].values():
            totals.update(experience)
    return dict(sorted(seconds.items()))


def find_peak(history: History, seconds: dict[int, Counter[str]]) -> tuple[float, float]:
    """Without viewers, the peak is the second half of the load."""
    duration_s = min(history.scenario["duration_s"], get_overload_start(history.scenario))
    seconds = {second: item for second, item in seconds.items() if second <= duration_s}
    threshold = PEAK_FRACTION * max((item["viewer_count"] for item in seconds.values()), default=0)
    peak = [second for second, item in seconds.items() if item["viewer_count"] >= threshold > 0]
    return (peak[0], peak[-1]) if peak else (duration_s / 2, duration_s)


def list_takeover_times(timeline: Timeline, fault: Fault) -> Iterator[float]:
    """Yield the time from the onset to the next lease of each primary on a target."""
    for rendition in fault.affected_renditions:
        if timeline.get_primary(rendition, fault.onset_s) in fault.targets:
            epochs = timeline.epoch_holders[rendition].values()
            times_s = [time_s - fault.onset_s for item in epochs for time_s in item.values()]
            yield min((time_s for time_s in times_s if time_s > 0), default=math.inf)


def describe_cores(samples_by_host: Iterable[list[Json]]) -> Json:
    """Return the cores that these hosts spent on each class of thread, and on everything else."""
    cores: Counter[str] = Counter()
    threads: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0, 0])
    for samples in samples_by_host:
        duration_ms = 1e3 * sum(item["duration_s"] for item in samples)
        for item in samples:
            cores.update({name: item[name] / duration_ms for name in CPU_FIELDS})
            for name, (running_ms, waiting_ms, wakeup_count, most_ms) in item["threads"].items():
                total = threads[name]
                total[0] += running_ms / duration_ms
                total[1] += waiting_ms / duration_ms
                total[2] += 1e3 * wakeup_count / duration_ms
                total[3] = max(total[3], most_ms / 1e3 / item["duration_s"])
    keys = ("cores", "waiting_cores", "wakeups_per_s", "busiest_thread_cores")
    unused = {name: cores[name] for name in ("steal", "iowait", "idle")}
    sampled = sum(item[0] for item in threads.values())
    return {
        "total": cores.total(),
        "threads": {name: dict(zip(keys, threads[name])) for name in sorted(threads)},
        "other": max(0, cores.total() - sum(unused.values()) - sampled),
        **unused,
    }


class HostUsage:
    def __init__(self, history: History) -> None:
        self._samples = history.group_records("usage", "host")
        server_hosts = {item["host"] for item in history.processes.values()}
        self.servers = [host for host in self._samples if host in server_hosts]
        self.generators = [host for host in self._samples if host not in server_hosts]
        self.servers = self.servers or self.generators  # One machine runs both.

    def list_samples(self, hosts: list[str], start_s: float, end_s: float) -> list[list[Json]]:
        """Return each host's samples that end in the interval; none for a host without any."""
        lists = [
            [item for item in self._samples[host] if start_s < round(item["time_s"]) <= end_s]
            for host in hosts
        ]
        return [samples for samples in lists if samples]

    def find_sample(self, host: str, time_s: float) -> list[Json]:
        samples = self._samples.get(host, [])
        index = bisect.bisect_left(samples, time_s, key=itemgetter("time_s"))
        return samples[index : index + 1]

    def describe_peak(self, peak: tuple[float, float], suffix: str = "") -> Json:
        servers = sorted(self.list_samples(self.servers, *peak), key=get_busy_fraction)
        count = math.ceil(0.9 * len(servers))
        groups = {"servers up to 90%": servers[:count], "the busiest 10%": servers[count:]}
        if self.generators == self.servers:
            groups = {"the machine": servers}
        else:
            groups["generators"] = self.list_samples(self.generators, *peak)
        return {name + suffix: describe_cores(items) for name, items in groups.items() if items}


def count_causes(
    timeline: Timeline, usage: HostUsage, segments: list[tuple[RenditionKey, ExpectedSegment]]
) -> dict[str, float]:
    """Return the percentage of `segments` that had each possible cause of delay."""
    move_times: dict[RenditionKey, list[float]] = defaultdict(list)
    for move in timeline.moves:
        move_times[move.rendition].append(move.time_s)
    counts: Counter[str] = Counter()
    for rendition, segment in segments:
        due_s, processes = segment.due_s, timeline.history.processes
        roles = timeline.get_roles(rendition[0], due_s) or {"replicas": []}
        node_ids = {
            "ingest": timeline.list_ingest_nodes(rendition[0], due_s)[-1:],
            "primary": [timeline.get_primary(rendition, due_s)],
            "a replica": roles["replicas"],
        }
        hosts = {
            k: [processes[n]["host"] for n in v if n in processes] for k, v in node_ids.items()
        }
        for role, items in (hosts | {"the probe's node": [segment.host]}).items():
            samples = [sample for host in items if (sample := usage.find_sample(host, due_s))]
            if samples:
                steal = max(get_cpu_fraction(sample, "steal") for sample in samples)
                busy = max(map(get_busy_fraction, samples))
                counts[f"Slower machine: {role} with over 10% steal"] += steal > HIGH_STEAL_FRACTION
                counts[f"More work: {role} on a host over 90% busy"] += busy > HIGH_BUSY_FRACTION
        counts["Fault: its lease moved"] += any(
            due_s - SEGMENT_S <= time_s <= segment.arrival_s for time_s in move_times[rendition]
        )
    return {cause: 100 * count / len(segments) for cause, count in sorted(counts.items())}


def count_longest_stages(
    splitter: StageSplitter, segments: list[tuple[RenditionKey, ExpectedSegment]]
) -> dict[str, float]:
    counts: Counter[str] = Counter()
    for rendition, segment in segments:
        if ends_s := splitter.find_steady_ends(rendition, segment):
            durations_s = [end - start for start, end in zip([segment.due_s, *ends_s], ends_s)]
            counts[max(zip(durations_s, STEADY_STAGES))[1]] += 1
    return {
        f"Waiting: the longest stage is {stage}": 100 * counts[stage] / counts.total()
        for stage in (STEADY_STAGES if counts else ())
    }


def describe_tail(timeline: Timeline, splitter: StageSplitter, usage: HostUsage) -> Json:
    segments = sorted(timeline.steady_segments, key=lambda item: -item[1].get_delay())
    groups = {
        "slowest 1%": segments[: math.ceil(len(segments) / 100)],
        "all": segments[:: 1 + len(segments) // MAX_BASELINE_SEGMENT_COUNT],
    }
    return {
        name: count_causes(timeline, usage, items) | count_longest_stages(splitter, items)
        for name, items in groups.items()
    }


def describe_timeline(
    timeline: Timeline, usage: HostUsage, seconds: dict[int, Counter[str]]
) -> Iterator[Json]:
    history, step_s = timeline.history, TIMELINE_STEP_S
    delays_s: dict[float, list[float]] = defaultdict(list)
    for rendition in timeline.renditions:
        for segment in timeline.list_timed_segments(rendition):
            delays_s[segment.due_s // step_s * step_s].append(segment.get_delay())
    node_count = sum(history.scenario["topology"]["cabinets"])
    move_counts = Counter(move.time_s // step_s * step_s for move in timeline.moves)
    failure_counts: Counter[float] = Counter()
    for item in history["failure"]:
        failure_counts[item["time_s"] // step_s * step_s] += item["count"]
    for start_s in range(0, math.ceil(history.scenario["duration_s"]), step_s):
        end_s = min(start_s + step_s, history.scenario["duration_s"])
        totals = sum(
            (seconds.get(s + 1, Counter()) for s in range(start_s, int(end_s))), Counter[str]()
        )
        hosts = usage.list_samples(usage.servers, start_s, end_s)
        busy_fractions = sorted(map(get_busy_fraction, hosts)) or [0]
        counters: Counter[str] = Counter()
        for samples in hosts:
            duration_s = sum(item["duration_s"] for item in samples)
            for name in ("sent_packets", "udp_drops"):
                counters.update({name: sum(item.get(name, 0) for item in samples) / duration_s})
        events: Counter[str] = Counter()
        for item in history["event_counts"]:
            events.update(item["counts"] if item["time_s"] == start_s else {})
        metrics = average_metrics([i for i in history["metrics"] if start_s < i["time_s"] <= end_s])
        yield {
            "start_s": start_s,
            "overload_level": metrics.get("vmesh_overload_level", 0) / node_count,
            "viewer_count": totals["viewer_count"] / (end_s - start_s),
            "playing_count": totals["played_s"] / (end_s - start_s),
            "bitrate_pct": totals["fetched_bitrate_pct"] / max(1, totals["fetch_count"]),
            "requests_per_s": totals["request_count"] / (end_s - start_s),
            "failure_count": failure_counts[start_s],
            "stalled_pct": 100
            * totals["stalled_s"]
            / max(1, totals["stalled_s"] + totals["played_s"]),
            "delay": summarize_ms(delays_s[start_s]),
            "move_count": move_counts[start_s],
            "packets_per_s": counters["sent_packets"],
            "udp_drops_per_s": counters["udp_drops"],
            "median_busy_pct": 100 * busy_fractions[len(busy_fractions) // 2],
            "max_busy_pct": 100 * busy_fractions[-1],
            "events": dict(events.most_common()),
        }


def describe_time(timeline: Timeline, splitter: StageSplitter) -> Json:
    """Return what format_time_table needs besides the rest of the report."""
    history, usage = timeline.history, HostUsage(timeline.history)
    seconds = sum_experiences(history)
    peak = find_peak(history, seconds)
    peak_segments = (
        item for _, item in timeline.steady_segments if peak[0] <= item.due_s <= peak[1]
    )
    phases = history.group_records("phase", "name")
    startup_records = history.list_measured("startup")
    startups = merge_histograms_ms(item["histogram_us"] for item in startup_records)
    warnings = history.group_records("warning", "event")
    cores = usage.describe_peak(peak)
    overload_metrics = {}
    if overload := history.scenario["overload"]:
        overload_metrics = average_metrics(
            [
                item
                for item in history["metrics"]
                if overload["peak_s"] < item["time_s"] <= overload["fall_s"]
            ]
        )
        cores |= usage.describe_peak((overload["peak_s"], overload["fall_s"]), " in the overload")
    return {
        "peak_s": list(peak),
        "phases": {
            name: summarize_ms(value for item in items for value in item["durations_s"])
            for name, items in phases.items()
        },
        "peak_delay": summarize_ms(item.get_delay() for item in peak_segments),
        "takeovers": {
            fault.get_name(): summarize_ms(list_takeover_times(timeline, fault))
            for fault in timeline.measured_faults
            if fault.record["kind"] in STOPPING_KINDS
        },
        "startup": summarize_counts_ms(startups),
        "cores": cores,
        "metrics": average_metrics(
            [item for item in history["metrics"] if peak[0] < item["time_s"] < peak[1]]
        ),
        "overload_metrics": overload_metrics,
        "tail": describe_tail(timeline, splitter, usage),
        "timeline": list(describe_timeline(timeline, usage, seconds)),
        "warnings": {name: f"{v[0]['node']}: {v[0]['detail']}" for name, v in warnings.items()},
    }
