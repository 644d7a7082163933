#!/usr/bin/python3
"""Alter a recorded history in one way at a time, and expect the checker to reject each.

Usage: test_checker.py OUTPUT_DIRECTORY, for a run of generate_history.py with --mode none.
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
    (delay_join, "P10"),
    (remove_syncs, "P1"),
    (remove_checkpoints, "P12"),
    (add_second_holder, "P11"),
    (add_second_holder, "P18"),
]


def count_violations(violations, promise):
    return sum(len(items) for rule, items in violations.items() if rule.split()[0] == promise)


if __name__ == "__main__":
    serialized = json.dumps(load_history(sys.argv[1]))
    baseline, missed_count = Checker(*json.loads(serialized)).check_history(), 0
    for alter_history, promise in CASES:
        history = json.loads(serialized)
        alter_history(*history)
        violations = Checker(*history).check_history()
        is_rejected = count_violations(violations, promise) > count_violations(baseline, promise)
        missed_count += not is_rejected
        print(f"{'rejected' if is_rejected else 'MISSED  '} {promise} {alter_history.__name__}")
    print(f"{len(CASES) - missed_count} of {len(CASES)} altered histories rejected")
    sys.exit(bool(missed_count))
