"""Shrinks the parts of a host's history that grow with viewers or subscriptions."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter, sub
from pathlib import Path
from typing import Any

from ..audit_checks import get_peer_count
from ..common import FAULT_WINDOW_S, SEGMENT_S, Json
from ..history import SegmentKey, combine_hashes, get_segment_key
from ..node_logs import create_log_record, read_log_events
from ..schedule import Schedule
from ..time_table import TIMELINE_STEP_S
from ..timeline import IntervalSet, is_relay_evidence

# A viewer's first sight of a playlist entry is rounded up to this, so it is never reported early.
LISTING_STEP_S = 0.05
STEPS_PER_SEGMENT = round(SEGMENT_S / LISTING_STEP_S)
ENTRY_FIELDS = ("duration_s", "discontinuity", "target_duration_s")
FAILURE_FIELDS = ("type", "client", "request", "status", "code", "has_retry_after")
MAX_FAILURES_PER_S = 3  # Of one kind.
# If a second has more kinds of failure, the cluster is overloaded, and each kind keeps one.
MAX_DETAILED_KIND_COUNT = 5
MAX_STAGE_CHANNEL_COUNT = 60
STREAM_COUNT_CHANGES = {"stream_opened": 1, "stream_closed": -1}

# The records of each (channel, rendition), by sequence.
Streams = dict[tuple[str, str], dict[int, Json]]


def list_runs(records: dict[int, Json], fields: tuple[str, ...]) -> Iterator[list[Json]]:
    """Yield the records with successive sequences and equal `fields`."""

    def get_run_key(item: tuple[int, int]) -> list[Any]:
        index, sequence = item
        return [sequence - index, *(records[sequence][name] for name in fields)]

    for _, run in groupby(enumerate(sorted(records)), get_run_key):
        yield [records[sequence] for _, sequence in run]


def create_range(record_type: str, run: list[Json], time_s: float) -> Json:
    key = {name: run[0][name] for name in ("channel", "rendition", "sequence")}
    return {"type": record_type, "time_s": time_s, **key}


def create_body_ranges(bodies: Streams) -> Iterator[Json]:
    for run in (run for records in bodies.values() for run in list_runs(records, ())):
        digest = combine_hashes(item["hash"] for item in run)
        time_s = math.floor(max(item["time_s"] for item in run))
        yield create_range("body_range", run, time_s) | {"count": len(run), "digest": digest}


def create_entry_ranges(entries: Streams) -> Iterator[Json]:
    """`steps` has the differences between listing times, less one segment duration each."""
    for run in (run for records in entries.values() for run in list_runs(records, ENTRY_FIELDS)):
        steps = [
            math.ceil(item["time_s"] / LISTING_STEP_S) - item["sequence"] * STEPS_PER_SEGMENT
            for item in run
        ]
        fields = {name: run[0][name] for name in ENTRY_FIELDS}
        yield create_range("entry_range", run, 0) | fields | {
            "steps": [*map(sub, steps, [0, *steps])]
        }


def limit_failures(failures: list[Json]) -> Iterator[Json]:
    """Keep the slowest failures of each kind and second. The last also counts the others."""
    groups: dict[tuple[Any, ...], list[Json]] = defaultdict(list)
    for item in failures:
        groups[(math.floor(item["time_s"]), *(item[name] for name in FAILURE_FIELDS))].append(item)
    kind_counts = Counter(key[0] for key in groups)
    for (second, *_), items in groups.items():
        items.sort(key=itemgetter("duration_s"), reverse=True)
        kept = items[: 1 if kind_counts[second] > MAX_DETAILED_KIND_COUNT else MAX_FAILURES_PER_S]
        kept[-1]["count"] += sum(item["count"] for item in items[len(kept) :])
        for item in kept:
            duration_s = math.ceil(100 * item["duration_s"]) / 100
            yield item | {"duration_s": duration_s, "connect_s": round(item["connect_s"], 1)}


def sum_intervals(intervals: list[Json]) -> Iterator[Json]:
    def get_second(record: Json) -> int:
        return int(math.floor(record["time_s"] + 0.01))

    for second, items in groupby(sorted(intervals, key=get_second), get_second):
        totals: Counter[str] = Counter()
        groups: dict[str, Counter[str]] = defaultdict(Counter)
        for item in items:
            totals.update(
                {k: item[k] for k in ("playlist_count", "segment_count", "segment_bytes")}
            )
            for name, experience in item["groups"].items():
                groups[name].update(experience)
        rounded = {
            name: {key: round(value, None if "bits" in key else 3) for key, value in item.items()}
            for name, item in groups.items()
        }
        yield {"type": "interval", "time_s": second, "groups": rounded, **totals}


def reduce_viewer_records(records: Iterable[Json]) -> list[Json]:
    """A second version of a body or an entry stays as it is, as does every unusual record."""
    first_versions: dict[str, Streams] = {"body": defaultdict(dict), "entry": defaultdict(dict)}
    others: dict[str, list[Json]] = defaultdict(list)
    for record in records:
        record_type = record["type"]
        if record_type == "body" or (
            record_type == "entry" and record["uri"] == f"{record['sequence']}.seg"
        ):
            stream = first_versions[record_type][record["channel"], record["rendition"]]
            first = stream.setdefault(record["sequence"], record)
            if all(first.get(name) == record.get(name) for name in ("hash", *ENTRY_FIELDS)):
                first["time_s"] = min(first["time_s"], record["time_s"])
                continue
        others[record_type].append(record)
    return [
        *create_body_ranges(first_versions["body"]),
        *create_entry_ranges(first_versions["entry"]),
        *limit_failures(others.pop("failure", [])),
        *sum_intervals(others.pop("interval", [])),
        *(record for items in others.values() for record in items),
    ]


def reduce_logs(
    directories: list[Path], start_monotonic_s: float, schedule: Schedule, faults: list[Json]
) -> Iterator[Json]:
    """Yield every audited event, but only a sample of segment_cached.

    That has the host's first copy of each segment of some channels, and one segment of each
    rendition that a fault's target relayed. Subscriptions are counted per second, and all events
    per row of the report's timeline. Lease requests are kept only in fault windows."""
    windows = IntervalSet([(item["onset_s"], item["onset_s"] + FAULT_WINDOW_S) for item in faults])
    fan_in_peaks: dict[tuple[str, str], Json] = {}
    stride = math.ceil(len(schedule.channels) / MAX_STAGE_CHANNEL_COUNT)
    stage_channels = {channel.name for channel in schedule.channels[::stride]}
    stream_changes: Counter[int] = Counter()
    event_counts: dict[int, Counter[str]] = defaultdict(Counter)
    first_caches: dict[SegmentKey, Json] = {}
    relays: dict[tuple[float, str, str], Json] = {}
    warnings: dict[str, Json] = {}
    for directory in directories:
        onsets_s = [item["onset_s"] for item in faults if directory.name in item["targets"]]
        for event in read_log_events(directory):
            name, time_s = event["event"], event["monotonic_ns"] / 1e9 - start_monotonic_s
            event_counts[int(time_s // TIMELINE_STEP_S * TIMELINE_STEP_S)][name] += 1
            if event["level"] == "warning" and name not in warnings:
                example = {"event": name, "node": directory.name, "detail": event.get("detail", "")}
                warnings[name] = {"type": "warning", "time_s": time_s, **example}
            if not (record := create_log_record(event, directory.name, time_s)):
                continue
            if name in STREAM_COUNT_CHANGES:
                stream_changes[math.ceil(time_s)] += STREAM_COUNT_CHANGES[name]
            elif name == "fan_in_peak":
                peak = fan_in_peaks.get((directory.name, record["channel"]), record)
                fan_in_peaks[directory.name, record["channel"]] = max(
                    peak, record, key=get_peer_count
                )
            elif name == "checkpoint_received":
                yield record | {"time_s": 0}  # P12 needs no time.
            elif name == "lease_requested":
                yield from [record] if time_s in windows else []
            elif name != "segment_cached":
                yield record
            elif record["channel"] in stage_channels:
                key = get_segment_key(record)
                if time_s <= first_caches.get(key, record)["time_s"]:
                    first_caches[key] = record
            if name == "segment_cached":
                for onset_s in onsets_s:
                    if is_relay_evidence(time_s, onset_s):
                        relays[onset_s, record["channel"], record["rendition"]] = record
    yield from first_caches.values()
    yield from relays.values()
    yield from fan_in_peaks.values()
    yield from warnings.values()
    yield from (
        {"type": "stream_count", "time_s": t, "change": n} for t, n in stream_changes.items()
    )
    yield from ({"type": "event_counts", "time_s": t, "counts": n} for t, n in event_counts.items())
