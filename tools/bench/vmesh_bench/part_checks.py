"""P27: checks of the parts of low-latency channels. These hold under every fault."""

import math
from collections import defaultdict

from .audit_checks import list_unlogged_copies
from .common import Json
from .history import SegmentKey, get_base_name, get_segment_key
from .safety_checks import DURATION_TOLERANCE_S
from .timeline import Timeline
from .violations import Violation, Violations, format_segment

MIN_DURATION_RATIO = 0.85
# Below 20 fps, other rates may have no whole number of frames with a valid duration.
EXACT_LOW_FRAME_RATES = (10, 12, 15)

PartKey = tuple[SegmentKey, int]


def get_part_key(record: Json) -> PartKey:
    return get_segment_key(record), record["index"]


def index_first_records(timeline: Timeline, record_type: str) -> dict[PartKey, Json]:
    return {get_part_key(item): item for item in reversed(timeline.history[record_type])}


def create_violation(record: Json, problem: str) -> Violation:
    name = f"part {record['index']} of {format_segment(get_segment_key(record))}"
    return Violation("P27", record["time_s"], f"{name} {problem}")


def check_part_versions(timeline: Timeline) -> Violations:
    """Each part has one body and one playlist entry, and no client's playlist loses it."""
    entry_fields = ("uri", "duration_s", "is_independent", "target_s")
    for record_type, fields in (("part_body", ("hash",)), ("part_entry", entry_fields)):
        first_records = index_first_records(timeline, record_type)
        for record in timeline.history[record_type]:
            first = first_records[get_part_key(record)]
            if differing := [name for name in fields if first[name] != record[name]]:
                hosts = [first["host"], record["host"]]
                yield create_violation(record, f"differs in {differing} between hosts {hosts}")
    for step in timeline.history["part_retreat"]:
        name = f"{step['channel']}/{step['rendition']} at host {step['host']}"
        yield Violation("P27", step["time_s"], f"{name} went from {step['from']} to {step['to']}")


def check_part_entries(timeline: Timeline) -> Violations:
    """A part has the URI of its position, and a valid duration that matches its frames."""
    parts = index_first_records(timeline, "part")
    for entry in timeline.history["part_entry"]:
        duration_s, fps = entry["duration_s"], timeline.history.channels[entry["channel"]]["fps"]
        may_be_short = entry["is_final"] or entry["is_independent"]
        minimum_s = 0 if may_be_short else round(MIN_DURATION_RATIO * entry["target_s"], 6)
        if entry["uri"] != f"{entry['sequence']}.{entry['index']}.seg":
            yield create_violation(entry, f"has uri={entry['uri']}")
        if not minimum_s <= duration_s <= entry["target_s"]:
            yield create_violation(entry, f"lasts {duration_s} s, with target {entry['target_s']}")
        part = parts.get(get_part_key(entry))
        if part and (fps >= 20 or fps in EXACT_LOW_FRAME_RATES):
            if abs(duration_s - len(part["frame_hashes"]) / fps) > DURATION_TOLERANCE_S:
                count = len(part["frame_hashes"])
                yield create_violation(entry, f"lasts {duration_s} s, but has {count} frames")


def check_part_frames(timeline: Timeline) -> Violations:
    """The parts of a verified segment have exactly its frames, in order."""
    parts = index_first_records(timeline, "part")
    final_keys = {get_part_key(item) for item in timeline.history["part_entry"] if item["is_final"]}
    for key, segment in timeline.history.correct_segments.items():
        remaining, index = segment.get("frame_hashes", []), 0
        while part := parts.get((key, index)):
            hashes = part["frame_hashes"]
            expected = remaining if (key, index) in final_keys else remaining[: len(hashes)]
            if not hashes or hashes != expected:
                yield create_violation(part, "does not have the frames of its segment")
                break
            remaining, index = remaining[len(hashes) :], index + 1


def check_parts_saved_before_served(timeline: Timeline) -> Violations:
    """Two cabinets have synced a part before any client sees it."""
    history = timeline.history
    if not history["logs_collected"]:
        return
    skew_s = history["logs_collected"][0].get("skew_s", 0)
    syncs: dict[SegmentKey, list[Json]] = defaultdict(list)
    for item in history["part_synced"] + history["segment_synced"]:
        syncs[get_segment_key(item)].append(item)
    for record_type, verb in (("part_entry", "listed"), ("part_body", "served")):
        for (seen_key, index), record in index_first_records(timeline, record_type).items():
            key, time_s = (seen_key[0], get_base_name(seen_key[1]), seen_key[2]), record["time_s"]
            nodes = {
                item["node"]
                for item in syncs[key]
                if item["time_s"] <= time_s + skew_s
                and (item["type"] == "segment_synced" or int(item["detail"]) >= index)
            }
            if len(set(map(history.get_cabinet, nodes))) < 2:
                nodes |= list_unlogged_copies(timeline, key, -math.inf, time_s + skew_s)
            if len(set(map(history.get_cabinet, nodes))) < 2:
                yield create_violation(record, f"was {verb} with copies at {sorted(nodes)}")


CHECKS = (
    check_part_versions,
    check_part_entries,
    check_part_frames,
    check_parts_saved_before_served,
)
