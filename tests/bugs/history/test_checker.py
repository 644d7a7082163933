#!/usr/bin/python3
"""Alter a recorded history in one way at a time, and expect the checker to reject each.

Usage: test_checker.py OUTPUT_DIRECTORY, for a run of generate_history.py with
--mode none --duration 60 --backend --cabinets 6 --zones 1,1,2,2,3,3.
"""

import json
import re
import sys

from check_history import Checker, load_history


def find_records(records, record_type, pattern="", **fields):
    return [
        item
        for item in records
        if item["type"] == record_type
        and re.fullmatch(pattern or ".*", item.get("path", ""))
        and fields.items() <= item.items()
    ]


def find_responses(records, pattern, channel="ch0"):
    return find_records(records, "http", pattern, channel=channel, status=200)


def find_body(records, pattern, channel="ch0"):
    digest = find_responses(records, pattern, channel)[0]["digest"]
    return [item for item in records if item["type"] != "http" and item.get("digest") == digest][-1]


def alter_second_body(records, _):
    find_responses(records, r"720p/3\.seg")[-1]["digest"] = "0" * 20


def alter_salt(records, _):
    find_body(records, r"720p/3\.seg")["salts"][0][0] ^= 1


def alter_encoder_state(records, _):
    find_body(records, r"720p/3\.seg")["states"][1][1] += 1


def remove_segment(records, _):
    for item in find_responses(records, r"source/3\.seg"):
        item["status"] = 503


def repeat_frames(records, _):
    find_body(records, r"source/3\.seg")["first_frame"] -= 60


def expire_early(records, _):
    find_responses(records, r"source/3\.seg")[3].update(status=410, start=records[0]["time"] + 20)


def repeat_old_playlist(records, _):
    responses = find_responses(records, r"source/playlist\.m3u8")
    responses[-1]["digest"] = responses[8]["digest"]


def add_discontinuity(records, _):
    body = find_body(records, r"source/playlist\.m3u8\?_HLS_msn=4")
    body["text"] = body["text"].replace("3.seg\n", "3.seg\n#EXT-X-DISCONTINUITY\n")


def alter_part(records, _):
    find_body(records, r"720p/3\.1\.seg", "ch1")["frames"].pop(0)


def acknowledge_unsent_frames(records, _):
    find_records(records, "ingest", channel="ch0", event="ack")[20]["index"] += 90


def delay_acknowledgement(records, _):
    find_records(records, "ingest", channel="ch0", event="ack")[20]["time"] += 2


def delay_playlist(records, _):
    for item in find_responses(records, r"source/playlist\.m3u8\?_HLS_msn=4"):
        item["time"] += 1.5


def refuse_playlists(records, _):
    for item in find_responses(records, r"source/playlist\.m3u8.*"):
        if 10 < item["time"] - records[0]["time"] < 30:
            item["status"] = 503


def delay_join(records, _):
    find_responses(records, r"index\.m3u8")[5]["time"] += 2.5


def remove_syncs(_, events):
    events[:] = [
        item for item in events if item["event"] != "segment_synced" or item["sequence"] != 3
    ]


def remove_checkpoints(_, events):
    events[:] = [
        item for item in events if item["event"] != "checkpoint_received" or item["sequence"] != 3
    ]


def add_second_holder(_, events):
    event = next(
        item for item in events if item["event"] == "lease_acquired" and item["log_number"]
    )
    events.append({**event, "node": "c99-n1", "detail": "lease_expired"})


def remove_syncs_of_other_zones(_, events):
    for item in events:
        if item["event"] == "segment_synced" and item["sequence"] == 3:
            item["node"] = f"c{1 + item['monotonic_ns'] % 2}-n1"


def repeat_replica_zone(records, _):
    zones = find_records(records, "replica_zones")[-1]["channels"]["ch0"]
    zones[0] = zones[1]


def serve_refused_segments(code):
    def serve_segments(records, _):
        for item in find_records(records, "access", r".*\.seg", code=code):
            item.update(status=200, send_time=item["start"])

    serve_segments.__name__ += f"_after_{code}"
    return serve_segments


def serve_refused_playlist(records, _):
    for item in find_records(records, "access", r".*\.m3u8", code="token_required"):
        item["status"] = 200


def refuse_valid_session(records, _):
    for item in find_records(records, "access", "index.m3u8", status=200):
        item["status"] = 403


def acknowledge_during_suspension(records, _):
    time_s = find_records(records, "denial", kind="suspended")[0]["time"] + 6
    records.append({"type": "paid_acknowledgement", "start": time_s, "time": time_s + 0.5})


def find_events(records, event_type, consumer="poll"):
    return [
        item
        for item in find_records(records, "event", consumer=consumer)
        if item["event"]["type"] == event_type and item["event"]["data"]["channel"] == "ch0"
    ]


def alter_posted_event(records, _):
    find_events(records, "session.started", "webhook")[0]["event"]["timestamp"] = ""


def remove_posted_event(records, _):
    records.remove(find_events(records, "session.started", "webhook")[0])


def repeat_start_under_new_id(records, _):
    item = find_events(records, "session.started")[0]
    records.insert(records.index(item), {**item, "event": {**item["event"], "id": "evt_0"}})


def remove_session_end(records, _):
    records.remove(find_events(records, "session.ended")[0])


def end_session_early(records, _):
    find_events(records, "session.ended")[0]["time"] -= 10


def alter_end_cause(records, _):
    find_events(records, "session.ended")[0]["event"]["data"]["cause"] = "replaced"


def attribute_end_to_operator(records, _):
    find_events(records, "session.ended")[0]["event"]["data"]["cause"] = "operator_ended"


def delay_event(records, _):
    find_events(records, "session.started")[0]["time"] += 2.5


def find_playlist_with_cue(records):
    """Return one whose first cue does not start at its first segment."""
    pattern = r"(?s)(?:(?!DATERANGE).)*?\.seg\n(?:(?!DATERANGE).)*DATERANGE.*CUE-OUT:.*EXTINF"
    return next(
        item for item in find_records(records, "playlist")[::-1] if re.match(pattern, item["text"])
    )


def repeat_cue(records, _):
    body = find_playlist_with_cue(records)
    body["text"] += re.search(r"#EXT-X-DATERANGE.*PLANNED.*\n", body["text"])[0]


def remove_cue_marker(records, _):
    body = find_playlist_with_cue(records)
    body["text"] = re.sub(r"#EXT-X-CUE-OUT:.*\n", "", body["text"])


def confirm_missing_cue(records, _):
    records.append({**find_records(records, "cue", channel="ch0", status=200)[0], "id": "missing"})


def get_recorded_segments(records):
    return find_records(records, "recording", channel="ch0")[0]["segments"]


def remove_recorded_segment(records, _):
    get_recorded_segments(records).pop(3)


def alter_recorded_segment(records, _):
    get_recorded_segments(records)[3][1] = "0" * 20


def repeat_recorded_segment(records, _):
    get_recorded_segments(records).append(get_recorded_segments(records)[3])


def finalize_before_upgrade(records, _):
    """The history, with its accepted cues, becomes that of a cluster at protocol level 1."""
    records[0]["options"]["upgrade"] = True
    records.append({"type": "finalization", "time": records[0]["time"]})


# Each alteration, and the start of a rule that must reject it.
CASES = [
    (alter_second_body, "P5"),
    (alter_salt, "P6"),
    (alter_encoder_state, "B9"),
    (remove_segment, "B5"),
    (remove_segment, "P4"),
    (repeat_frames, "B5"),
    (repeat_frames, "P20"),
    (expire_early, "P3"),
    (repeat_old_playlist, "P8"),
    (add_discontinuity, "P8"),
    (alter_part, "P27"),
    (acknowledge_unsent_frames, "P21"),
    (delay_acknowledgement, "P13"),
    (delay_playlist, "P14"),
    (refuse_playlists, "P7 an acknowledged GOP"),
    (delay_join, "P10"),
    (remove_syncs, "P1"),
    (remove_checkpoints, "P12"),
    (add_second_holder, "P11"),
    (add_second_holder, "P18"),
    (remove_syncs_of_other_zones, "P30 two zones"),
    (repeat_replica_zone, "P30 each"),
    (serve_refused_segments("token_required"), "P31 no media"),
    (serve_refused_segments("invalid_session"), "P31 no media"),
    (serve_refused_segments("viewer_revoked"), "P31 no media"),
    (serve_refused_segments("key_deleted"), "P31 no media"),
    (serve_refused_segments("channel_suspended"), "P31 no media"),
    (serve_refused_playlist, "P31 a healthy node serves nothing"),
    (refuse_valid_session, "P31 a healthy node accepts"),
    (acknowledge_during_suspension, "P31 a suspension"),
    (alter_posted_event, "P32 an id"),
    (remove_posted_event, "P32 a webhook"),
    (repeat_start_under_new_id, "P32 a session's events"),
    (remove_session_end, "P32 each session"),
    (end_session_early, "P32 no frame"),
    (alter_end_cause, "P32 a session whose END"),
    (attribute_end_to_operator, "P32 a session whose END"),
    (delay_event, "P32 an event arrives"),
    (repeat_cue, "P32 a cue starts"),
    (remove_cue_marker, "P32 a segment has"),
    (confirm_missing_cue, "P32 a confirmed cue"),
    (remove_recorded_segment, "P33 a listed segment"),
    (alter_recorded_segment, "P33 a listed segment"),
    (repeat_recorded_segment, "P33 a recording is"),
    (finalize_before_upgrade, "P34 finalize-upgrade"),
    (finalize_before_upgrade, "P34 no cue"),
]


def count_violations(violations, promise):
    return sum(len(items) for rule, items in violations.items() if rule.startswith(f"{promise} "))


if __name__ == "__main__":
    serialized = json.dumps(load_history(sys.argv[1]))
    baseline, missed_count = Checker(*json.loads(serialized)).check_history(), 0
    for alter_history, promise in CASES:
        history = json.loads(serialized)
        alter_history(*history)
        violations = Checker(*history).check_history()
        is_rejected = count_violations(violations, promise) > count_violations(baseline, promise)
        missed_count += not is_rejected
        print(f"{'rejected' if is_rejected else 'MISSED  '} {promise}: {alter_history.__name__}")
    print(f"{len(CASES) - missed_count} of {len(CASES)} altered histories rejected")
    sys.exit(bool(missed_count))
