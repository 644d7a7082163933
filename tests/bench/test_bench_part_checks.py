"""Each kind of damage to the parts of a constructed history must violate P27."""

import pytest
from history_builder import HistoryBuilder


def update_part(record_type, index=2, **fields):
    return lambda history: history.find_records(record_type, index=index)[0].update(fields)


def copy_part(record_type, **fields):
    return lambda history: history.records.append(
        history.find_records(record_type, index=2)[0] | fields
    )


def move_last_frame_out_of_parts(history):
    update_part("part", 5, frame_hashes=list(range(50, 59)))(history)
    update_part("part_entry", 5, duration_s=0.3)(history)


def retreat_playlist(history):
    step = {"channel": "a", "rendition": "720p", "host": "h7", "from": [5, 3], "to": [5, 2]}
    history.add_record("part_retreat", 11, **step)


DAMAGES = {
    "differs in ['hash']": copy_part("part_body", hash=99),
    "differs in ['is_independent']": copy_part("part_entry", is_independent=True),
    "went from [5, 3] to [5, 2]": retreat_playlist,
    "has uri=5.3.seg": update_part("part_entry", uri="5.3.seg"),
    "with target 0.3": update_part("part_entry", target_s=0.3),
    "with target 0.4": update_part("part_entry", target_s=0.4),
    "but has 10 frames": update_part("part_entry", duration_s=0.3),
    "part 2 of a/720p/5 does not have": update_part("part", frame_hashes=list(range(21, 31))),
    "part 5 of a/720p/5 does not have": move_last_frame_out_of_parts,
    "listed with copies at []": update_part("part_entry", time_s=10.8),
    "served with copies at []": update_part("part_body", time_s=10.8),
    "copies at ['n2']": lambda history: history.remove_records("part_synced", node="n3"),
}


@pytest.fixture
def history():
    builder = HistoryBuilder()
    builder.add_parts()
    return builder


def test_faultless_parts_pass(history):
    assert history.create_report()["violations"] == []


@pytest.mark.parametrize("message", DAMAGES)
def test_damaged_part_violates_p27(history, message):
    DAMAGES[message](history)
    report = history.create_report()
    assert not report["passed"]
    assert set(report["violation_counts"]) == {"P27"}
    assert any(message in violation["message"] for violation in report["violations"])
