#!/usr/bin/python3
"""Check a history of generate_history.py against the numbered guarantees.

Usage: check_history.py OUTPUT_DIRECTORY [EXAMPLE_COUNT]. Exits with 1 if it finds a violation.
Times in messages are seconds since the start of the run.
"""

import bisect
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import parse_qsl

import check_backend
import synthetic
from generate_history import create_payload, get_suffix
from harness import get_digest, parse_playlist

RECOVERY_S = 10
MULTIPLE_FAULTS = ("restart_all", "power_all", "merge")


def load_history(directory):
    records = [
        json.loads(line) for line in open(Path(directory, "history.jsonl")) if line.endswith("\n")
    ]
    events = []
    for path in Path(directory, "logs").glob("*.log*.jsonl"):
        for line in open(path, errors="replace"):
            try:
                events.append(json.loads(line))
            except ValueError:
                pass  # SIGKILL truncated the line.
    return records, sorted(events, key=lambda event: event["monotonic_ns"])


def get_cabinet(process_id):
    return process_id.partition("-")[0]


class Checker:
    def __init__(self, records, events):
        self.records, self.events = defaultdict(list), defaultdict(list)
        self.origin = origin = records[0]["time"]
        for record in records:
            times = {key: record[key] - origin for key in ("time", "start") if key in record}
            self.records[record["type"]].append({**record, **times})
        for event in events:
            self.events[event["event"]].append(
                {**event, "time": event["monotonic_ns"] / 1e9 - origin}
            )
        self.options, self.bitrates = records[0]["options"], records[0]["bitrates"]
        zones = self.options["zones"].split(",") if self.options["zones"] else ()
        self.zones = {f"c{number}": zone for number, zone in enumerate(zones, 1)}  # By cabinet.
        self.counts, self.violations = Counter(), defaultdict(list)
        self.channels = {item["channel"]: item for item in self.records["channel"]}
        self.playlists = {
            item["digest"]: parse_playlist(item["text"]) for item in self.records["playlist"]
        }
        self.bodies = {
            item["digest"]: item
            for key in ("segment", "part", "join")
            for item in self.records[key]
        }
        self.faults = {}
        for item in self.records["fault"]:
            fault = self.faults.setdefault(item["id"], {**item, "end": math.inf})
            fault.update({item["phase"]: item["time"], "detail": item.get("detail")})
        self.deletions = defaultdict(
            list
        )  # From `channel delete` until 3 s after `channel create`.
        for item in self.list_admin_calls("delete"):
            name = item["arguments"][2]
            end = min(
                (
                    created["time"]
                    for created in self.records["channel"]
                    if created["channel"] == name and created["time"] > item["time"]
                ),
                default=math.inf,
            )
            self.deletions[name].append((item["start"], end + 3))
        self.requests = defaultdict(list)
        for request in self.records["http"]:
            path, _, query = request["path"].partition("?")
            request["name"], _, request["uri"] = path.rpartition("/")
            request["query"] = dict(parse_qsl(query)) if query else {}
            kind = {"index.m3u8": "join", "playlist.m3u8": "playlist"}.get(request["uri"], "media")
            self.requests[kind].append(request)
        self.final_time = min((item["time"] for item in self.records["final"]), default=math.inf)

    def list_admin_calls(self, verb):
        return [item for item in self.records["admin"] if item["arguments"][1] == verb]

    def expect(self, rule, condition, time_s, describe_violation):
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append((time_s, describe_violation()))

    def expect_response(self, rule, condition, request, reason=""):
        self.expect(
            rule,
            condition,
            request["start"],
            lambda: (
                f"{request['client']} {request['node']} {request['channel']}/{request['path']} -> "
                f"{request['status']} {request.get('code', '')} "
                f"{request.get('message', '')[:40]!r} after "
                f"{request['time'] - request['start']:.3f} s "
                f"{reason() if callable(reason) else reason}"
            ),
        )

    def find_faults(self, start, end, recovery_s=RECOVERY_S):
        return [
            fault
            for fault in self.faults.values()
            if fault["start"] <= end and start <= fault["end"] + recovery_s
        ]

    def has_deadlines(self, start, end, node=None):
        """True if at most one cabinet, and not `node`, has a fault, and no client has stalled."""
        faults = self.find_faults(start, end, 5 if self.options["mode"] == "single" else 30)
        if any(
            item["start"] < end and start < item["time"] for item in self.records["client_stall"]
        ):
            return False
        if self.options["mode"] == "multiple" and len(faults) > 1:
            return False
        return not any(
            fault["kind"] in MULTIPLE_FAULTS
            or (node in fault["targets"] and fault["kind"] not in ("jitter", "clock", "hang"))
            for fault in faults
        )

    def is_deleted_between(self, channel, start, end):
        return any(first <= end and start <= last for first, last in self.deletions[channel])

    def get_incarnation(self, request):
        return sum(first < request["start"] for first, _ in self.deletions[request["channel"]])

    def check_ingest(self):
        self.sessions = {}
        for item in self.records["session"]:
            self.sessions[item["session"]] = {
                **item,
                "due_times": [due - self.origin for due in item["due_times"]],
                "ready": [],
                "ack_times": [],
                "final_index": None,
                "end_time": None,
            }
        first_ready_times = defaultdict(dict)
        for item in self.records["ingest"]:
            session, now, event = self.sessions[item["session"]], item["time"], item["event"]
            ack_times, ready_times = session["ack_times"], first_ready_times[item["channel"]]
            if event == "connect":
                session["connect_time"] = now
            if event == "ready":
                session["ready"].append((item["index"], item["attempt"]))
                ready_times.setdefault(item["session"], now)
            if event in ("ready", "ack", "end"):
                index, sent_count = item["index"], bisect.bisect(session["due_times"], now + 0.002)
                self.expect(
                    "P21 an acknowledgement is between the last one and the frames sent",
                    len(ack_times) <= index <= sent_count,
                    now,
                    lambda: f"{item}, expected {len(ack_times)}..{sent_count}",
                )
                if len(ack_times) < index <= sent_count:
                    due = session["due_times"][len(ack_times)]
                    newest_due = session["due_times"][index - 1]
                    self.expect(
                        "P21 a replaced session commits no later frame",
                        not any(
                            ready_times[item["session"]] < self.sessions[other]["time"]
                            and ready < newest_due
                            for other, ready in ready_times.items()
                        ),
                        now,
                        item.__str__,
                    )
                    if self.has_deadlines(due, now) and ack_times:
                        limit = 4 if self.find_faults(due, now) else 1
                        self.expect(
                            f"P13 a frame is acknowledged within {limit} s",
                            now - due <= limit,
                            due,
                            lambda: f"{now - due:.2f} s: {item}",
                        )
                ack_times += [now] * (index - len(ack_times))
            if event == "end":
                session.update(final_index=item["index"], end_time=now)
            if event == "error" and not item["retryable"]:
                if (index := item.get("next_frame_index")) is not None:
                    session["final_index"] = index
                    self.expect(
                        "P7 session_closed keeps the acknowledged frames",
                        index >= len(ack_times),
                        now,
                        lambda: f"{item}: {len(ack_times)}",
                    )
                has_cause = any(
                    other["channel"] == item["channel"]
                    and other is not session
                    and session["time"] - 3 < other["time"] < now
                    for other in self.sessions.values()
                ) or any(
                    call["arguments"][2] == item["channel"]
                    and call["start"] < now
                    and (session["time"] < call["time"] or call["error"])
                    for call in self.records["admin"]
                )
                idle_s = now - (ack_times or [session["time"]])[-1]
                self.expect(
                    "P13 a live session is not closed or refused",
                    has_cause or idle_s > 9 or not self.has_deadlines(now - 10, now, item["node"]),
                    now,
                    item.__str__,
                )

    def check_playlists(self):
        self.listing_times, self.entries = {}, {}  # By (channel, name, uri).
        self.last_listing_times, self.viewer_listings, self.ended_urls = {}, [], set()
        self.edges = defaultdict(lambda: ([], []))  # Times and values of the highest position.
        viewer_positions, final_ends = {}, {}
        for request in self.requests["playlist"]:
            channel, name, query = request["channel"], request["name"], request["query"]
            key = (channel, name, self.get_incarnation(request))
            is_ambiguous = self.is_deleted_between(channel, request["start"], request["time"])
            times, positions = self.edges[key]
            index = bisect.bisect(times, request["start"])
            known = positions[index - 1] if index else None
            if request["status"] != 200:
                if known and not is_ambiguous:
                    self.expect_response(
                        "P8 a playlist does not disappear",
                        request["status"] in (0, 307, 503),
                        request,
                    )
                    is_replaced = any(
                        other[0] == channel
                        and other[1][:4] == name[:4]
                        and get_suffix(other[1]) > get_suffix(name)
                        for other in self.edges
                    )
                    if is_replaced and request.get("code") == "rendition_shed":
                        self.expect_response("P8 a replaced name's playlist ends", False, request)
                    elif (
                        request["status"] != 307
                        and "_HLS_msn" not in query
                        and self.has_deadlines(request["start"], request["time"], request["node"])
                        and not any(
                            fault["start"] - 3 < request["start"] < fault["start"] + 4
                            for fault in self.faults.values()
                        )
                    ):
                        self.expect_response(
                            "P15 a healthy node answers a plain reload", False, request
                        )
                continue
            playlist = self.playlists[request["digest"]]
            for media_id, entry in (*playlist["segments"].items(), *playlist["parts"].items()):
                url = (channel, name, entry[0])
                if "rewind" not in query and "_HLS_msn" not in query:
                    self.last_listing_times[url] = request["start"]
                if playlist["ended"]:
                    self.ended_urls.add(url)
                if self.entries.get(url) == entry:
                    continue
                self.listing_times.setdefault(url, request["time"])
                label = "{}.{}".format(*media_id) if isinstance(media_id, tuple) else media_id
                self.expect_response(
                    "P4 an entry has the URI of its number",
                    entry[0] == f"{label}.seg",
                    request,
                    str(entry),
                )
                if entry[-1] is not None:
                    self.expect_response(
                        "P8 playlists agree on duration and discontinuity",
                        self.entries.setdefault(url, entry) == entry,
                        request,
                        lambda: f"{entry}, before {self.entries[url]}",
                    )
            if is_ambiguous:
                continue
            self.counts["P15 a healthy node answers a plain reload"] += "_HLS_msn" not in query
            has_parts = "rewind" not in query and "parts" not in query
            position = (playlist["end"], playlist["open_part_count"], playlist["ended"])
            if known and "_HLS_msn" not in query:
                minimum = (known[0], known[1] * has_parts, known[2])
                self.expect_response(
                    "P8 a plain reload is no older than any earlier response",
                    position >= minimum,
                    request,
                    f"{position} after {known}",
                )
            if "rewind" in query:
                omitted_time = self.listing_times.get(
                    (channel, name, f"{playlist['first'] - 1}.seg")
                )
                self.expect_response(
                    "P3 a rewind playlist lists the retained segments",
                    omitted_time is None
                    or request["time"] > omitted_time + self.channels[channel]["retention_s"] - 10,
                    request,
                    f"starts at {playlist['first']}; its predecessor was listed at {omitted_time}",
                )
            if not positions or position > positions[-1]:
                times.append(request["time"]), positions.append(position)
            if playlist["ended"] and (not known or position >= known):
                final_ends.setdefault(key, position)
            if key in final_ends:
                self.expect_response(
                    "P8 no playlist exceeds one with EXT-X-ENDLIST",
                    positions[-1][0] == final_ends[key][0],
                    request,
                    f"{positions[-1]}, ended at {final_ends[key]}",
                )
            viewer = (request["client"], *key)
            if previous := viewer_positions.get(viewer):
                self.expect_response(
                    "P8 a viewer's playlist never goes backwards",
                    playlist["first"] >= previous[0] and position >= previous[1],
                    request,
                    f"{playlist['first'], position} after {previous}",
                )
                if request["client"].startswith("pinned"):
                    self.viewer_listings += [
                        (request, sequence)
                        for sequence in range(previous[1][0], playlist["end"])[:1]
                    ]
            viewer_positions[viewer] = (playlist["first"], position)

    def check_media_responses(self):
        self.served = {}
        for request in self.requests["media"]:
            channel, status = request["channel"], request["status"]
            url = (channel, request["name"], request["uri"])
            rule = "P27" if request["uri"].count(".") == 2 else "P5"
            if status == 200:
                first = self.served.setdefault(url, request)
                self.expect_response(
                    f"{rule} a URL has one body", first["digest"] == request["digest"], request
                )
            listing_time = min(
                self.listing_times.get(url, math.inf),
                self.served[url]["time"] if url in self.served else math.inf,
            )
            if (
                listing_time > request["start"]
                or status == 307
                or self.is_deleted_between(channel, listing_time, request["time"])
            ):
                continue
            retained_since = max(listing_time, self.last_listing_times.get(url, 0))
            if request["time"] > retained_since + self.channels[channel]["retention_s"]:
                continue
            reason = f"(first listed at {listing_time:.1f}, last at {retained_since:.1f})"
            is_old = request["time"] > listing_time + self.channels[channel]["retention_s"]
            rule = (
                "B2 an ended playlist lists no expired segment"
                if is_old and url in self.ended_urls
                else "P3 a listed URL gets no 404 or 410 within its retention"
            )
            self.expect_response(rule, status in (0, 200, 503), request, reason)
            self.counts["P3 requests at an age of 540 s or more"] += (
                request["start"] > listing_time + 540
            )
            if self.has_deadlines(request["start"], request["time"], request["node"]):
                is_brief = request["time"] - request["start"] < 4 and (
                    status == 0
                    or any(
                        fault["start"] - 3 < request["start"] < fault["start"] + 4
                        for fault in self.faults.values()
                    )
                )
                self.expect_response(
                    "P3 a healthy node serves a listed URL",
                    status != 503 and status != 0 or is_brief,
                    request,
                    reason,
                )
        for url, time_s in self.listing_times.items():
            if time_s < self.final_time and not self.is_deleted_between(
                url[0], time_s, time_s + 40
            ):
                self.expect(
                    "P3 each listed URL is served at least once",
                    url in self.served,
                    time_s,
                    url.__str__,
                )

    def check_segments(self):
        self.segments, by_sequence = defaultdict(dict), {}
        for (channel, name, uri), request in self.served.items():
            if uri.count(".") != 1:
                continue
            sequence, segment = int(uri[:-4]), self.bodies.get(request["digest"])
            session = segment and self.sessions.get(segment["session"])
            digest = None
            if session and session["channel"] == channel:
                salts = [salt for salt, count in segment["salts"] for _ in range(count)]
                frames = []
                for index, salt in enumerate(salts, segment["first_frame"]):
                    attempt = max(
                        (attempt for ready, attempt in session["ready"] if ready <= index),
                        default=0,
                    )
                    frames.append(
                        (
                            salt,
                            create_payload(
                                session["frame_size"], segment["session"], attempt, index
                            ),
                        )
                    )
                chain, debt = segment["states"][0]
                digest = get_digest(
                    synthetic.encode_segment(
                        synthetic.EncoderConfig(
                            self.bitrates[name.partition(".")[0]], session["fps"]
                        ),
                        synthetic.EncoderState(bytes.fromhex(chain), debt),
                        sequence,
                        segment["session"],
                        segment["first_frame"],
                        frames,
                    )
                )
            self.expect_response(
                "P6 a body equals the reference encoder's", digest == request["digest"], request
            )
            if digest is None:
                continue
            self.segments[channel, name][sequence] = {**segment, "request": request}
            span = (segment["session"], segment["first_frame"], len(frames))
            entry = self.entries.get((channel, name, uri))
            self.expect_response(
                "P20 a segment is one GOP, aligned across renditions, with its listed duration",
                by_sequence.setdefault((channel, sequence), span) == span
                and span[1] % (2 * session["fps"]) == 0
                and 0 < span[2] <= 2 * session["fps"]
                and (not entry or abs(entry[1] - span[2] / session["fps"]) < 0.002),
                request,
                f"{span}, other rendition {by_sequence[channel, sequence]}, entry {entry}",
            )
        for (channel, name), segments in self.segments.items():
            sequences = sorted(segments)
            for previous_sequence, sequence in zip(sequences, sequences[1:]):
                previous, segment = segments[previous_sequence], segments[sequence]
                request = segment["request"]
                times = sorted((previous["request"]["time"], request["time"]))
                if self.is_deleted_between(channel, *times):
                    continue
                self.expect_response(
                    "P4 served segment numbers have no gap",
                    sequence == previous_sequence + 1,
                    request,
                    f"follows {previous_sequence}",
                )
                if sequence != previous_sequence + 1:
                    continue
                is_new_session = previous["session"] != segment["session"]
                next_frame = (
                    0 if is_new_session else previous["first_frame"] + len(previous["frames"])
                )
                self.expect_response(
                    "P4 frames continue from the previous segment",
                    segment["first_frame"] == next_frame,
                    request,
                )
                self.expect_response(
                    "B9 the encoder state continues from the previous segment",
                    previous["states"][1] == segment["states"][0],
                    request,
                )
                entries = [
                    self.entries.get((channel, name, f"{number}.seg"))
                    for number in (previous_sequence, sequence)
                ]
                if all(entries):
                    self.expect_response(
                        "P20 only a new session adds a discontinuity",
                        entries[1][2] - entries[0][2] == is_new_session,
                        request,
                        str(entries),
                    )

    def check_parts(self):
        for (channel, name, uri), request in self.served.items():
            if uri.count(".") != 2:
                continue
            sequence, part_index = map(int, uri.split(".")[:2])
            segment = next(
                (
                    self.segments[key][sequence]
                    for key in [(channel, name), *self.segments]
                    if key[0] == channel
                    and key[1][:4] == name[:4]
                    and sequence in self.segments.get(key, ())
                ),
                None,
            )
            if not segment:
                continue
            frames = self.bodies[request["digest"]]["frames"]
            earlier = [
                self.served.get((channel, name, f"{sequence}.{index}.seg"))
                for index in range(part_index)
            ]
            offsets = range(len(segment["frames"]))
            if all(earlier):
                offsets = [sum(len(self.bodies[item["digest"]]["frames"]) for item in earlier)]
            self.expect_response(
                "P27 a part is the next frames of its segment",
                any(
                    segment["frames"][offset : offset + len(frames)] == frames for offset in offsets
                ),
                request,
            )

    def check_frames(self):
        coverage = defaultdict(dict)  # (session, rendition) -> {sequence: (first, end, name)}
        for (channel, name), segments in sorted(
            self.segments.items(), key=lambda item: get_suffix(item[0][1])
        ):
            for sequence, segment in segments.items():
                first = segment["first_frame"]
                spans = coverage[segment["session"], name.partition(".")[0]]
                spans[sequence, name] = (first, first + len(segment["frames"]))
        for session_id, session in self.sessions.items():
            channel, ack_times = session["channel"], session["ack_times"]
            if not ack_times or self.is_deleted_between(channel, ack_times[0], ack_times[-1] + 40):
                continue
            for rendition in self.bitrates:
                spans = coverage[session_id, rendition]
                counts = Counter(index for span in spans.values() for index in range(*span))
                wrong = [
                    index
                    for index in range(max(len(ack_times), session["final_index"] or 0))
                    if counts[index] != 1
                ]
                rule = (
                    "B5 an acknowledged frame is in exactly one source segment"
                    if rendition == "source"
                    else "P26 each rendition has each frame once"
                )
                self.counts[rule] += len(ack_times) - 1
                self.expect(
                    rule,
                    not wrong,
                    ack_times[min((*wrong[:1], len(ack_times) - 1))],
                    lambda: (
                        f"{channel}/{rendition} session {session_id}: {len(wrong)} frames of "
                        f"{len(ack_times)}, {wrong[0]}..{wrong[-1]}, count {counts[wrong[0]]}"
                    ),
                )
                if session["final_index"] is not None:
                    self.expect(
                        "P21 no frame follows a session's final index",
                        max(counts, default=-1) < session["final_index"],
                        ack_times[-1],
                        lambda: f"{channel} session {session_id}",
                    )
            for (sequence, name), (first, end) in coverage[session_id, "source"].items():
                listing_time = self.listing_times.get((channel, name, f"{sequence}.seg"), math.inf)
                if first >= len(ack_times):
                    continue
                start, limit = (
                    max(ack_times[min(end, len(ack_times)) - 1], session["due_times"][end - 1]),
                    4,
                )
                if end - first < 2 * session["fps"]:
                    start, limit = (session["end_time"], 4) if session["end_time"] else (start, 15)
                if self.has_deadlines(start, start + limit) and (
                    listing_time <= start + limit
                    or not self.is_name_undiscovered(channel, name, start, start + limit)
                ):
                    self.expect(
                        f"P7 an acknowledged GOP is listed within {limit} s",
                        listing_time <= start + limit,
                        start,
                        lambda: f"{channel}/{name}/{sequence} after {listing_time - start:.2f} s",
                    )

    def is_name_undiscovered(self, channel, name, start, end):
        """True if no client requested the playlist of `name` before `end`, and no join between
        `start` and `end` offered an earlier name of its rendition."""
        return not any(
            (request["channel"], request["name"]) == (channel, name) and request["start"] < end
            for request in self.requests["playlist"]
        ) and not any(
            other[:4] == name[:4] and get_suffix(other) < get_suffix(name)
            for request in self.requests["join"]
            if request["channel"] == channel and request["status"] == 200
            if start < request["start"] < end
            for other in self.bodies[request["digest"]]["names"]
        )

    def check_delays(self):
        self.delays = defaultdict(list)
        for request, sequence in self.viewer_listings:
            segment = self.segments.get((request["channel"], request["name"]), {}).get(sequence)
            session = segment and self.sessions[segment["session"]]
            if not segment or len(segment["frames"]) < 2 * session["fps"]:
                continue
            due = session["due_times"][segment["first_frame"] + len(segment["frames"]) - 1]
            delay_s = request["time"] - due
            if request["start"] > due + 0.5 and not self.is_viewer_healthy(request, due):
                continue
            if not self.has_deadlines(due - 2, request["time"], request["node"]):
                continue
            faults = self.find_faults(due - 2, request["time"])
            self.delays["fault" if faults else "steady"].append(delay_s)
            if faults:
                wait_s = request["time"] - max(due - 2, min(fault["start"] for fault in faults))
                self.expect_response(
                    "P9 the live edge advances within 4 s at a healthy node",
                    wait_s <= 4,
                    request,
                    f"wait {wait_s:.2f} s, due at {due:.2f}",
                )
            else:
                self.expect_response(
                    "P14 the delay is under 1 s without a fault",
                    delay_s <= 1,
                    request,
                    f"delay {delay_s:.2f} s, due at {due:.2f}",
                )

    def is_viewer_healthy(self, request, start):
        """False if the viewer's own node, which may have redirected it, had a fault."""
        if not hasattr(self, "viewer_nodes"):
            self.viewer_nodes = {
                item["client"]: item["node"] for item in reversed(self.requests["playlist"])
            }
        return self.has_deadlines(start - 2, request["time"], self.viewer_nodes[request["client"]])

    def check_joins(self):
        name_times = defaultdict(dict)  # When each name first listed media.
        for (channel, name, _), time_s in self.listing_times.items():
            name_times[channel].setdefault(name, time_s)
        for request in self.requests["join"]:
            start, end = request["start"], request["time"]
            if self.is_deleted_between(request["channel"], start, end):
                continue
            self.expect_response(
                "P10 an existing channel's join gets no 4xx",
                not 400 <= request["status"] < 500,
                request,
            )
            if request["status"] == 200 and not self.is_deleted_between(request["channel"], 0, end):
                names = self.bodies[request["digest"]]["names"]
                newer = [
                    other
                    for other, time_s in name_times[request["channel"]].items()
                    for name in names
                    if time_s < start - 4
                    and other[:4] == name[:4]
                    and get_suffix(other) > get_suffix(name)
                ]
                health = "healthy" if self.has_deadlines(start, end, request["node"]) else "faulty"
                self.expect_response(
                    f"P8 a join at a {health} node offers no replaced name",
                    not newer,
                    request,
                    f"{names} after {newer[-1:]}",
                )
            if self.has_deadlines(start, end, request["node"]):
                self.expect_response(
                    "P10 a join is served or refused within 2 s",
                    end - start <= 2 and (request["status"] == 200 or request.get("retry_after")),
                    request,
                )
                names = self.bodies[request["digest"]]["names"] if request["status"] == 200 else []
                is_new = any(
                    abs(name_times[request["channel"]].get(name, -9) - start) < 10 and "." in name
                    for name in names
                )
                self.expect_response(
                    "P15 a join offers every rendition" + " after a rename" * is_new,
                    len(names) == len(self.bitrates),
                    request,
                    str(names),
                )

    def check_node_events(self):
        sync_times = defaultdict(dict)
        for event in sorted(
            self.events["segment_synced"] + self.events["part_synced"],
            key=lambda event: event["time"],
        ):
            is_part = event["event"] == "part_synced"
            suffixes = [f".{index}" for index in range(int(event["detail"]) + 1 if is_part else 12)]
            for suffix in suffixes + [""] * (not is_part):
                uri = f"{event['sequence']}{suffix}.seg"
                key = (event.get("channel"), event.get("rendition"), uri)
                sync_times[key].setdefault(get_cabinet(event["node"]), event["time"])
        for url, request in self.served.items() if sync_times else ():
            time_s = min(request["time"], self.listing_times.get(url, math.inf))
            times = sync_times[url[0], url[1].partition(".")[0], url[2]]
            cabinets = {cabinet for cabinet, sync_time in times.items() if sync_time <= time_s}
            # SIGKILL discards the events that the process has not written yet.
            first_time = min(*times.values(), time_s, time_s)
            cabinets |= {
                get_cabinet(target)
                for fault in self.find_faults(first_time, time_s + 1, 1)
                for target in fault["targets"]
                if fault["kind"]
                in ("kill", "power", "wipe", "rollback", "corrupt", *MULTIPLE_FAULTS)
            }
            self.expect(
                "P1 two cabinets synced a segment or part before it was visible",
                len(cabinets) >= 2,
                time_s,
                lambda: f"{url}: {times}",
            )
            if self.zones:
                self.expect(
                    "P30 two zones synced a segment or part before it was visible",
                    len({self.zones[cabinet] for cabinet in cabinets}) >= 2,
                    time_s,
                    lambda: f"{url}: {times}",
                )
        holders, last_holders, moves = {}, {}, defaultdict(list)
        for event in self.events["lease_acquired"]:
            log_id, now = (event["channel_id"], event["log_number"]), event["time"]
            holder = holders.setdefault((*log_id, event["epoch"]), event["node"])
            self.expect("P11 an epoch has one holder", holder == event["node"], now, event.__str__)
            previous, last_holders[log_id] = last_holders.get(log_id), event["node"]
            cause = event.get("detail", "").split(",")[0]
            if (
                event["log_number"]
                and previous not in (None, event["node"])
                and cause not in ("off_air", "first_lease", "rebalance")
            ):
                moves[log_id].append(now)
                faults = [
                    fault
                    for fault in self.find_faults(now, now)
                    if fault["kind"] not in ("blip", "surge", "clock", "jitter")
                ]
                self.expect(
                    "P18 no lease moves without a fault of over 500 ms",
                    faults,
                    now,
                    lambda: f"{event.get('channel')}/{event.get('rendition')} {previous} -> "
                    f"{event['node']}: {event.get('detail')}",
                )
        for fault in self.faults.values():
            for log_id, times in moves.items():
                if fault["kind"] == "flap" and self.has_deadlines(fault["start"], fault["end"]):
                    count = sum(fault["start"] < time_s < fault["end"] for time_s in times)
                    self.expect(
                        "P18 a flap moves a rendition at most twice",
                        count <= 2,
                        fault["start"],
                        lambda: f"{log_id}: {count} moves",
                    )
        standbys = defaultdict(set)
        for event in self.events["checkpoint_received"]:
            key = (event["channel_id"], event["log_number"], event["sequence"] - 1)
            standbys[key].add(get_cabinet(event["node"]))
        for event in self.events["segment_appended"]:
            now = event["time"]
            if not self.find_faults(now, now + 2) and not self.is_deleted_between(
                event.get("channel"), now, now + 2
            ):
                cabinets = standbys[event["channel_id"], event["log_number"], event["sequence"]]
                self.expect(
                    "P12 a checkpoint reaches two other cabinets",
                    len(cabinets - {get_cabinet(event["node"])}) >= 2,
                    now,
                    lambda: f"{event}: {cabinets}",
                )
        has_corruption = any(
            item["kind"] in ("corrupt", "rollback") for item in self.faults.values()
        )
        for name in (
            "invariant_violated",
            "process_failed",
            "digest_mismatch",
            *(() if has_corruption else ("segment_corrupt", "wal_corrupt")),
        ):
            for event in self.events[name]:
                self.expect(f"log {name}", False, event["time"], event.__str__)

    def check_recovery(self):
        for item in self.records["fault"]:
            if item["phase"] == "repaired":
                roles = {
                    node
                    for channel in item["configurations"]
                    for node in (
                        *channel["replicas"],
                        *(
                            node
                            for rendition in channel["renditions"]
                            for node in rendition["candidates"]
                        ),
                    )
                }
                member_count = sum(member["up"] for member in item["etcd"])
                self.expect(
                    "P19 roles and etcd members are replaced within 120 s",
                    member_count == 3
                    and item["is_replicated"]
                    and not roles & set(item["targets"]),
                    item["time"],
                    lambda: f"{roles}, {member_count} etcd members",
                )
        listing_times = defaultdict(list)
        for (channel, name, uri), time_s in self.listing_times.items():
            if self.channels[channel]["style"] == "steady" and uri.count(".") == 1:
                listing_times[channel, name.partition(".")[0]].append(time_s)
        holders, takeovers = {}, []
        for event in self.events["lease_acquired"]:
            log_id = (event["channel_id"], event["log_number"])
            if event["log_number"] and event.get("detail") == "lease_expired":
                takeovers.append((event["time"], holders.get(log_id), get_cabinet(event["node"])))
            holders[log_id] = event["node"]
        for fault in self.faults.values():
            start, end = fault["start"], fault["end"]
            if (
                fault["kind"] in ("restart_all", "power_all")
                and end < self.options["duration"] - 4
                and len(self.find_faults(start - 5, end + 4, 0)) == 1
            ):
                for key, times in listing_times.items():
                    wait_s = min(
                        (time_s - end for time_s in times if time_s > end), default=math.inf
                    )
                    self.expect(
                        "P23 a channel resumes within 4 s of a restart of all cabinets",
                        wait_s <= 4,
                        end,
                        lambda: f"{key}: {wait_s:.2f} s",
                    )
            counts = Counter(
                cabinet
                for time_s, previous, cabinet in takeovers
                if start < time_s < start + 3 and previous in fault["targets"]
            )
            if counts and len(fault["targets"]) > 1 and self.has_deadlines(start, start + 3):
                lost_count = len(set(map(get_cabinet, fault["targets"])))
                # Jitter targets every cabinet, and has the bound of one cabinet's loss.
                cabinet_count = self.options["cabinets"]
                survivor_count = cabinet_count - lost_count or cabinet_count - 1
                bound = math.ceil(1.5 * counts.total() / survivor_count) + 1
                self.expect(
                    "P17 no cabinet takes over 1.5 times its share, plus 1",
                    max(counts.values()) <= bound,
                    start,
                    counts.__str__,
                )
        samples = [
            item["nodes"]
            for item in self.records["resources"]
            if max(item["retention_s"] for item in self.channels.values()) + 40
            < item["time"]
            < self.options["duration"]
        ]
        for node in samples[0] if len(samples) >= 12 and not self.faults else ():
            peaks = [
                [max(column) for column in zip(*(sample[node] for sample in half))]
                for half in (samples[: len(samples) // 2], samples[len(samples) // 2 :])
            ]
            self.expect(
                "P22 memory, descriptors and segment files level off",
                all(later <= 1.2 * earlier + 16 for earlier, later in zip(*peaks)),
                0,
                lambda: f"{node} {peaks}",
            )

    def check_final_state(self):
        for item in self.records["final"]:
            self.expect(
                "P19 every channel has three complete replicas at the end",
                item["is_replicated"],
                item["time"],
                lambda: str(
                    [
                        state and (state["channel"], state["replica_states"], state["problems"])
                        for state in item["channels"]
                    ]
                ),
            )
            self.expect(
                "crash no process exits by itself",
                not item["exited"],
                item["time"],
                item["exited"].__str__,
            )
        for item in self.records["replica_zones"]:
            self.expect(
                "P30 each channel's replicas are in three zones, at the start and at the end",
                {len(set(zones)) for zones in item["channels"].values()} == {3},
                item["time"],
                item["channels"].__str__,
            )
        for item in self.records["fault"] + self.records["harness_error"]:
            if item.get("phase", "crash") == "crash":
                self.expect("crash no process exits by itself", False, item["time"], item.__str__)

    def check_history(self):
        for step in (
            self.check_ingest,
            self.check_playlists,
            self.check_media_responses,
            self.check_segments,
            self.check_parts,
            self.check_frames,
            self.check_delays,
            self.check_joins,
            self.check_node_events,
            self.check_recovery,
            self.check_final_state,
        ):
            step()
        for check in check_backend.CHECKS if self.options["backend"] else ():
            check(self)
        return self.violations

    def describe_faults(self, time_s):
        def format_targets(targets):
            cabinets = "+".join(sorted(set(map(get_cabinet, targets))))
            return targets[0] if len(targets) == 1 else cabinets

        return " ".join(
            f"[{fault['kind']} {format_targets(fault['targets'])}"
            f" {fault['start']:.1f}-{fault['end']:.1f} {str(fault['detail'] or '')[:50]}]"
            for fault in self.find_faults(time_s, time_s + 3)
        )

    def print_report(self, example_count):
        samples = self.records["resources"]
        idle = [
            (later["idle"] - earlier["idle"]) / (later["total"] - earlier["total"])
            for earlier, later in zip(samples, samples[1:])
        ] or [1]
        print(
            f"{len(self.records['http'])} requests, {len(self.sessions)} sessions, "
            f"{len(self.faults)} faults, {len(self.events['tails_merged'])} merges, "
            f"{len(self.records['client_stall'])} client stalls, least idle CPU {min(idle):.0%}, "
            f"longest delays { {key: round(max(item), 2) for key, item in self.delays.items()} }"
        )
        for rule in sorted(self.counts):
            violations = sorted(self.violations.get(rule, ()))
            print(
                f"{'FAIL' if violations else 'ok  '} {len(violations)}/{self.counts[rule]} {rule}"
            )
            for time_s, message in violations[
                :: max(1, math.ceil(len(violations) / example_count))
            ]:
                print(f"       {time_s:.2f}: {message[:600]} {self.describe_faults(time_s)}")


if __name__ == "__main__":
    checker = Checker(*load_history(sys.argv[1]))
    has_violations = bool(checker.check_history())
    checker.print_report(int(sys.argv[2]) if len(sys.argv) > 2 else 5)
    sys.exit(has_violations)
