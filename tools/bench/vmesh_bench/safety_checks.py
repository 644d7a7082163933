"""Checks of what clients received. These hold under every fault."""

import hashlib
from collections import defaultdict

from .common import CLOCK_TOLERANCE_S, RETENTION_S, SEGMENT_S, Json
from .history import History, SegmentKey, combine_hashes, get_base_name, get_segment_key
from .violations import Violation, Violations, format_segment

MALFORMED_STATUS = -2
DURATION_TOLERANCE_S = 0.002


def check_bodies(history: History) -> Violations:
    """P5 and P6: one body per segment, equal to the reference codec's output."""
    verdicts = {(get_segment_key(item), item["hash"]): item for item in history["segment"]}
    versions: dict[SegmentKey, dict[int, Json]] = defaultdict(dict)
    for body in history["body"]:
        versions[get_segment_key(body)].setdefault(body["hash"], body)
    for key, bodies in versions.items():
        first, *others = bodies.values()
        if others:
            hosts = [body["host"] for body in bodies.values()]
            message = f"{format_segment(key)} has {len(bodies)} versions, from hosts {hosts}"
            yield Violation("P5", others[0]["time_s"], message)
        elif (key, first["hash"]) not in verdicts and first["time_s"] < history.end_s - SEGMENT_S:
            message = f"{format_segment(key)} reached viewers but no probe, so it is unverified"
            yield Violation("P6", first["time_s"], message)
    for (key, _), segment in verdicts.items():
        if segment["verdict"] != "correct":
            promise = "P2" if segment["verdict"] == "unsent_frames" else "P6"
            message = f"{format_segment(key)} has verdict={segment['verdict']}"
            yield Violation(promise, segment["time_s"], message)


def check_body_ranges(history: History) -> Violations:
    """P5 and P6 for viewers on other hosts, which report one digest for successive segments."""
    hashes: dict[tuple[str, str], dict[int, int]] = defaultdict(dict)
    for item in reversed(history["segment"] if history["body_range"] else []):
        hashes[item["channel"], item["rendition"]][item["sequence"]] = item["hash"]
    for item in history["body_range"]:
        sequences = range(item["sequence"], item["sequence"] + item["count"])
        name = f"{format_segment(get_segment_key(item))} to {sequences[-1]}"
        known = hashes[item["channel"], item["rendition"]]
        if not all(map(known.__contains__, sequences)):
            if item["time_s"] < history.end_s - SEGMENT_S:
                yield Violation(
                    "P6", item["time_s"], f"{name} reached viewers, but not all a probe"
                )
        elif combine_hashes(map(known.__getitem__, sequences)) != item["digest"]:
            yield Violation("P5", item["time_s"], f"{name} differ between viewers and the probe")


def check_continuity(history: History) -> Violations:
    """P4, P6 and P7: consecutive segments continue the frames and the encoder state."""
    segments = history.correct_segments
    frame_owners: dict[tuple[str, str, int, int], SegmentKey] = {}
    for key, segment in sorted(segments.items()):
        channel, rendition, sequence = key
        name, time_s = format_segment(key), segment["time_s"]
        start = segment["session_id"], segment["first_frame_index"]
        frames = channel, get_base_name(rendition), *start
        if (owner := frame_owners.setdefault(frames, key)) != key:
            yield Violation("P7", time_s, f"{name} repeats the frames of {format_segment(owner)}")
        previous = segments.get((channel, rendition, sequence - 1))
        if previous:
            expected_state, expected_index = previous["final_state"], 0
            if previous["session_id"] == segment["session_id"]:
                expected_index = previous["first_frame_index"] + previous["frame_count"]
        elif sequence == 0:
            digest = hashlib.sha256(f"{channel}/{rendition}".encode()).hexdigest()
            expected_state, expected_index = f"{digest[:16]}:0", 0
        else:
            continue
        if segment["initial_state"] != expected_state:
            message = f"{name} starts from state {segment['initial_state']}, not {expected_state}"
            yield Violation("P6", time_s, message)
        if (index := segment["first_frame_index"]) != expected_index:
            yield Violation("P4", time_s, f"{name} starts at frame {index}, not {expected_index}")


def check_alignment(history: History) -> Violations:
    """P20: segment N is the same GOP in every rendition."""
    references: dict[tuple[str, int], list[int]] = {}
    for key, segment in sorted(history.correct_segments.items()):
        frames = [segment[name] for name in ("session_id", "first_frame_index", "frame_count")]
        gop_frames = history.channels[key[0]]["fps"] * SEGMENT_S
        name, time_s = format_segment(key), segment["time_s"]
        if frames[1] % gop_frames or not 0 < frames[2] <= gop_frames:
            yield Violation("P20", time_s, f"{name} is not one GOP: {frames}")
        if (expected := references.setdefault((key[0], key[2]), frames)) != frames:
            yield Violation("P20", time_s, f"{name} has {frames}, and another rendition {expected}")


def check_entries(history: History) -> Violations:
    """P4, P8 and P20: every playlist describes a segment in the same, correct way."""
    segments = history.correct_segments
    fields = ("uri", "duration_s", "discontinuity", "target_duration_s")
    entries: dict[SegmentKey, Json] = {}
    for entry in history["entry"]:
        key = get_segment_key(entry)
        first = entries.setdefault(key, entry)
        if differing := [name for name in fields if first[name] != entry[name]]:
            message = f"playlists differ in {differing} of {format_segment(key)}"
            yield Violation("P8", entry["time_s"], message)
    for key, entry in entries.items():
        name, time_s = format_segment(key), entry["time_s"]
        previous_key = key[0], key[1], key[2] - 1
        segment, previous = segments.get(key), entries.get(previous_key)
        if entry["uri"] != f"{key[2]}.seg":
            yield Violation("P4", time_s, f"{name} has uri={entry['uri']}")
        if previous and previous["target_duration_s"] != entry["target_duration_s"]:
            yield Violation("P20", time_s, f"the target duration changes at {name}")
        if not segment:
            continue
        duration_s = segment["frame_count"] / history.channels[key[0]]["fps"]
        if abs(entry["duration_s"] - duration_s) > DURATION_TOLERANCE_S:
            yield Violation(
                "P20", time_s, f"{name} lasts {duration_s} s, not {entry['duration_s']}"
            )
        if previous and previous_key in segments:
            expected = int(segments[previous_key]["session_id"] != segment["session_id"])
            if (count := entry["discontinuity"] - previous["discontinuity"]) != expected:
                yield Violation(
                    "P20", time_s, f"{name} has {count} discontinuities, not {expected}"
                )


def check_sequence_gaps(history: History) -> Violations:
    """P4: the numbers of a rendition form one interval. A probe fetches each of them."""
    previous: SegmentKey | None = None
    times = history.get_first_times("entry") | history.get_first_times("body")
    last_arrivals = {get_segment_key(item)[:2]: item["sequence"] for item in history["arrival"]}
    statuses: dict[SegmentKey, set[int]] = defaultdict(set)
    for item in history["failure"] + history["verification_failure"]:
        if item["request"] == "segment":
            statuses[get_segment_key(item)].add(item["status"])
    for key, time_s in sorted(times.items()):
        is_probed = key[2] <= last_arrivals.get(key[:2], -1) + 1
        if previous and previous[:2] == key[:2] and previous[2] + 1 != key[2] and is_probed:
            message = f"{format_segment(key)} follows number {previous[2]}"
            missing = [statuses[(*key[:2], number)] for number in range(previous[2] + 1, key[2])]
            if all(item and item.isdisjoint((404, 410)) for item in missing):
                yield Violation("P3", time_s, f"{message}, and every request between them failed")
            else:
                yield Violation("P4", time_s, message)
        previous = key


def check_playlist_steps(history: History) -> Violations:
    """P8: no client's playlist goes backwards."""
    for step in history["playlist_step"]:
        if step["to"][0] < step["from"][0] or step["to"][1] < step["from"][1]:
            message = (
                f"{step['channel']}/{step['rendition']} went from {step['from']} to {step['to']} "
                f"at host {step['host']}"
            )
            yield Violation("P8", step["time_s"], message)


def check_failed_requests(history: History) -> Violations:
    """P3: no 404 or 410 for a listed segment. P6 and P20: well-formed responses."""
    list_times = history.get_first_times("entry")
    first_list_times = {key[:2]: time_s for key, time_s in sorted(list_times.items())[::-1]}
    streams: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)
    for key, time_s in list_times.items():
        streams[key[:2]][key[2]] = time_s
    for failure in history["failure"] + history["verification_failure"]:
        key, time_s, status = get_segment_key(failure), failure["time_s"], failure["status"]
        message = f"{failure['request']} {format_segment(key)} at host {failure['host']}"
        is_media = failure["request"] in ("segment", "part")
        if status == MALFORMED_STATUS:
            promise = "P6" if is_media else "P20"
            yield Violation(promise, time_s, f"{message}: malformed response")
        # A probe requests only the parts that its playlist lists.
        was_listed = list_times.get(key, time_s) < time_s or (
            failure["request"] == "part" and failure.get("client") == "probe"
        )
        if is_media and was_listed and failure["code"] == "rendition_shed":
            yield Violation("P3", time_s, f"{message}: rendition_shed after it was listed")
        if status not in (404, 410):
            continue
        retention_s = history.channels[key[0]].get("retention_s") or RETENTION_S
        if is_media:
            # A segment exists once it or a later one is listed. A probe may ask before that.
            times_s = [item for number, item in streams[key[:2]].items() if number >= key[2]]
            exists = bool(times_s) and key[2] >= min(streams[key[:2]])
            if exists and min(times_s) <= time_s < min(times_s) + retention_s:
                yield Violation("P3", time_s, f"{message}: status={status} while retained")
        elif time_s > first_list_times.get(key[:2], time_s) + CLOCK_TOLERANCE_S:
            # The playlist of a former name expires with its last segment.
            if status == 404 or time_s < max(streams[key[:2]].values()) + retention_s:
                message = f"{message}: status={status} after a segment was listed"
                yield Violation("P8", time_s, message)
    for offer in history["offer"]:
        if not offer["renditions"]:
            yield Violation("P20", offer["time_s"], f"{offer['channel']}: no valid variant")


def check_ingest(history: History) -> Violations:
    """P7 and P21: acknowledgements never regress, and a resume point keeps served frames."""
    fetch_times = history.get_first_times("body")
    served: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for key, segment in history.correct_segments.items():
        end_index = segment["first_frame_index"] + segment["frame_count"]
        served[segment["session_id"]].append((fetch_times[key], end_index))
    for event in history["ingest"]:
        name, time_s = f"{event['channel']} at host {event['host']}", event["time_s"]
        index = event.get("next_frame_index", 0)
        if event["event"] == "acknowledgement_out_of_range":
            expected = f"{event['minimum']} to {event['maximum']}"
            yield Violation("P7", time_s, f"{name}: next_frame_index={index}, expected {expected}")
        elif event["event"] == "unexpected_message":
            yield Violation("P21", time_s, f"{name}: unexpected type={event['message_type']}")
        elif event["event"] == "ready":
            ends = [end for fetch_s, end in served[event["session_id"]] if fetch_s < time_s]
            if index < max(ends, default=0):
                message = f"{name}: READY at frame {index} after {max(ends)} frames were served"
                yield Violation("P21", time_s, message)


def check_bad_input(history: History) -> Violations:
    """P2 and P21: bad input gets an error. No process exits by itself."""
    for item in history["bad_input"]:
        if not item["is_refused"]:
            promise = "P2" if item["mode"] == "future_segment" else "P21"
            message = f"{item['request']} at {item['node']}: {item['outcome']}, expected an error"
            yield Violation(promise, item["time_s"], message)
    for item in history["unexpected_exit"]:
        yield Violation("crash", item["time_s"], f"{item['process']} exited during the run")


CHECKS = (
    check_bodies,
    check_body_ranges,
    check_continuity,
    check_alignment,
    check_entries,
    check_sequence_gaps,
    check_playlist_steps,
    check_failed_requests,
    check_ingest,
    check_bad_input,
)
