"""The rules of P31 to P34, for the records of backend.py and paid_channel.py.

Each function takes the Checker of check_history.py, after its own rules have run.
"""

import math
import re
from collections import Counter, defaultdict

PROPAGATION_S = 5


def list_denials(checker):
    """Return each with the times at which it is possibly, and certainly, in effect."""
    ends = {item["id"]: item for item in checker.records["denial_end"]}
    denials = []
    for item in checker.records["denial"]:
        end = ends.get(item["id"], {"start": math.inf, "time": math.inf})
        possible = (item["start"], end["time"] + PROPAGATION_S)
        denials.append({**item, "certain": (item["time"], end["start"]), "possible": possible})
    return denials


def is_denied(denials, request, is_in_effect):
    active = {(item["kind"], item["subject"]) for item in denials if is_in_effect(item)}
    is_invalid = not request["client"] or active & {
        ("viewer", request["client"]),
        ("key", request["key"]),
    }
    return ("suspended", None) in active or bool(("unsigned", None) in active and is_invalid)


def check_access(checker):
    denials = list_denials(checker)
    for request in checker.records["access"]:
        start, end, status = request["start"], request["time"], request["status"]

        def is_denied_since(time_s):
            def is_certain(denial):
                return denial["certain"][0] < time_s and end < denial["certain"][1]

            return is_denied(denials, request, is_certain)

        if request["path"].endswith(".seg") and is_denied_since(start):
            checker.expect_response(
                "P31 no media that was sent after a confirmed denial is served",
                status != 200 or not is_denied_since(request["send_time"] - checker.origin),
                request,
            )
        if not checker.has_deadlines(start - PROPAGATION_S, end, request["node"]):
            continue
        if is_denied_since(start - PROPAGATION_S):
            checker.expect_response(
                "P31 a healthy node serves nothing 5 s after a denial", status != 200, request
            )
        elif request["client"] and not is_denied(
            denials, request, lambda item: item["possible"][0] < end and start < item["possible"][1]
        ):
            checker.expect_response(
                "P31 a healthy node accepts a valid session", status not in (401, 403), request
            )
    for denial in denials:
        if denial["kind"] == "suspended":
            start, end = denial["certain"]
            checker.expect(
                "P31 a suspension stops ingest within 5 s",
                not any(
                    start + PROPAGATION_S < item["start"] and item["time"] < end
                    for item in checker.records["paid_acknowledgement"]
                ),
                start,
                denial.__str__,
            )


def check_event_order(checker):
    """Return the first arrival of each polled event, by its id."""
    arrivals, bodies = {"poll": {}, "webhook": {}}, {}
    for item in checker.records["event"]:
        event = item["event"]
        is_stable = bodies.setdefault(event["id"], event) == event
        checker.expect("P32 an id has one event", is_stable, item["time"], item.__str__)
        arrivals[item["consumer"]].setdefault(event["id"], item)
    for channel in {event["data"]["channel"] for event in bodies.values()}:
        polled, posted = (
            [item for item in items.values() if item["event"]["data"]["channel"] == channel]
            for items in arrivals.values()
        )
        ids = [[item["event"]["id"] for item in items] for items in (polled, posted)]
        checker.expect(
            "P32 a webhook gets a channel's polled events, in order",
            ids[0] == ids[1],
            checker.final_time,
            lambda: f"{channel}: polled {ids[0]}, posted {ids[1]}",
        )
        open_session = None
        for item in polled:
            event_type, session = item["event"]["type"], item["event"]["data"].get("session_id")
            if event_type.startswith(("session.", "channel.")):
                checker.expect(
                    "P32 a session's events lie between its start and its end",
                    open_session == (None if event_type == "session.started" else session),
                    item["time"],
                    lambda: f"{item['event']} with the open session {open_session}",
                )
                open_session = None if event_type == "session.ended" else session
    return arrivals["poll"]


def check_events(checker):
    by_session = defaultdict(list)
    for item in check_event_order(checker).values():
        event = item["event"]
        if event["type"].startswith("session.") and event["data"]["channel"] in checker.channels:
            by_session[event["data"]["session_id"]].append(item)
    ready_times = {
        item["session"]: item["time"]
        for item in reversed(checker.records["ingest"])
        if item["event"] == "ready"
    }
    for session_id in by_session.keys() | ready_times.keys():
        items, session = by_session[session_id], checker.sessions.get(session_id)
        is_complete = [item["event"]["type"][8:] for item in items] == ["started", "ended"]
        checker.expect(
            "P32 each session has one start and one end",
            session and is_complete,
            ready_times.get(session_id) or items[0]["time"],
            lambda: f"{session and session['channel']} session {session_id}: {items}",
        )
        if not session or not is_complete:
            continue
        if session["ack_times"]:
            checker.expect(
                "P32 no frame that was sent after a session's end is acknowledged",
                session["due_times"][len(session["ack_times"]) - 1] < items[1]["time"],
                items[1]["time"],
                items[1].__str__,
            )
        if session["end_time"]:
            cause = items[1]["event"]["data"]["cause"]
            # A concurrent `channel end` can close the session before the broadcaster's END does.
            has_concurrent_end = any(
                call["arguments"][2] == session["channel"]
                and call["start"] < session["end_time"]
                and session["time"] < call["time"]
                for call in checker.list_admin_calls("end")
            )
            checker.expect(
                "P32 a session whose END was echoed has the cause broadcaster_ended",
                cause == "broadcaster_ended" or (has_concurrent_end and cause == "operator_ended"),
                items[1]["time"],
                items[1].__str__,
            )
        for item, time_s in zip(items, (ready_times.get(session_id), session["end_time"])):
            # The poller waits up to 5 s for a controller that has a fault.
            if time_s and not checker.find_faults(time_s, item["time"]):
                checker.expect(
                    "P32 an event arrives within 2 s without a fault",
                    item["time"] - time_s <= 2,
                    time_s,
                    lambda: f"{item['time'] - time_s:.2f} s: {item['event']}",
                )


def check_cues(checker):
    start_tags, markers, positions, renditions = {}, {}, {}, defaultdict(set)
    responses = {
        (request["channel"], request["name"], request["digest"]): request
        for request in reversed(checker.requests["playlist"])
        if request["status"] == 200
    }
    for (channel, name, digest), request in responses.items():
        playlist, counts = checker.playlists[digest], Counter()
        for sequence, tags in playlist["tags"].items():
            for tag in tags:
                if match := re.search(r'ID="([^"]*)".*PLANNED-DURATION', tag):
                    cue = (channel, match[1])
                    counts[cue] += 1
                    renditions[cue].add(name.partition(".")[0])
                    # The first segment also has the tags of the breaks that began before it.
                    is_first = sequence == min(playlist["segments"], default=sequence)
                    checker.expect_response(
                        "P32 a cue starts once, with one tag, at the same segment everywhere",
                        counts[cue] == 1
                        and start_tags.setdefault(cue, tag) == tag
                        and (is_first or positions.setdefault(cue, sequence) == sequence),
                        request,
                        lambda: f"{tag} at {sequence}; {start_tags[cue]} at {positions.get(cue)}",
                    )
        for index, sequence in enumerate(playlist["segments"]):
            tags = playlist["tags"].get(sequence, [])
            for key, prefix in [("markers", "#EXT-X-CUE")] + [("all", "#")] * bool(index):
                selected = [tag for tag in tags if tag.startswith(prefix)]
                expected = markers.setdefault((channel, sequence, key), selected)
                checker.expect_response(
                    "P32 a segment has the same cue tags in every playlist",
                    selected == expected,
                    request,
                    lambda: f"segment {sequence} has {selected}, before {expected}",
                )
    confirmed = {}
    for item in checker.records["cue"]:
        if item["status"] == 200:
            confirmed.setdefault((item["channel"], item["id"]), item)
    for cue, item in confirmed.items():
        has_keyframe = any(
            session["channel"] == item["channel"] and item["time"] < due < item["time"] + 30
            for session in checker.sessions.values()
            for due in session["due_times"][: len(session["ack_times"]) : 2 * session["fps"]]
        )
        if has_keyframe:
            checker.expect(
                "P32 a confirmed cue is in every rendition",
                renditions[cue] == checker.bitrates.keys(),
                item["time"],
                lambda: f"{cue} is in {sorted(renditions[cue])}",
            )


def check_recordings(checker):
    copies = defaultdict(list)
    for item in checker.records["recording"]:
        sequences = [int(uri.partition(".")[0]) for uri, _ in item["segments"]]
        checker.expect(
            "P33 a recording is ended, and in order",
            item["ended"] and sequences == sorted(set(sequences)),
            item["time"],
            item.__str__,
        )
        for uri, digest in item["segments"]:
            copies[item["channel"], item["rendition"], uri].append(digest)
    channels = {item["channel"] for item in checker.records["recorded_channel"]}
    for (channel, name, uri), time_s in checker.listing_times.items():
        if channel in channels and uri.count(".") == 1:
            digests = copies[channel, name.partition(".")[0], uri]
            served = checker.served.get((channel, name, uri))
            checker.expect(
                "P33 a listed segment is recorded once, with the viewers' bytes",
                len(digests) == 1 and (not served or served["digest"] == digests[0]),
                time_s,
                lambda: f"{channel}/{name}/{uri}: {digests}, served {served and served['digest']}",
            )


def check_upgrade(checker):
    if not checker.options["upgrade"]:
        return
    restarts = [fault for fault in checker.faults.values() if fault["kind"] == "upgrade"]
    levels = {fault["targets"][0]: fault["detail"] for fault in restarts}
    is_upgraded = list(levels.values()) == [2] * checker.options["cabinets"]
    upgrade_time = restarts[-1]["start"] if is_upgraded else math.inf
    finalization = next(iter(checker.records["finalization"]), None)
    checker.expect(
        "P34 finalize-upgrade succeeds after the last upgrade, and not before",
        finalization["time"] > upgrade_time if finalization else not is_upgraded,
        checker.final_time,
        lambda: f"{finalization}; the last upgrade began at {upgrade_time:.2f}",
    )
    for item in checker.records["cue"]:
        if item["time"] < upgrade_time:
            checker.expect(
                "P34 no cue is accepted below protocol level 2",
                item["status"] != 200,
                item["time"],
                item.__str__,
            )


CHECKS = (check_access, check_events, check_cues, check_recordings, check_upgrade)
