"""Tests of the measures of a scenario's overload, and of the check of priorities."""

from pathlib import Path

import pytest
from history_builder import HistoryBuilder

from vmesh_bench.common import INFINITE, BenchError
from vmesh_bench.plan import create_audiences
from vmesh_bench.scenario import load_scenario
from vmesh_bench.schedule import create_schedule

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
OVERLOAD = {"start_s": 10, "peak_s": 20, "fall_s": 60, "end_s": 62}
REFUSAL = {"code": "overloaded", "has_retry_after": True, "rendition": "", "sequence": -1}


def create_history(**changes):
    """100 viewers play of 300, and the rest are refused. `changes` maps a second to its values."""
    builder = HistoryBuilder(duration_s=110)
    builder.document["overload"] = OVERLOAD | {"pass": {"max_violations": 0}}
    totals = dict.fromkeys(("playlist_count", "segment_count", "segment_bytes"), 0)
    for second in range(1, 110):
        is_overloaded = 12 < second <= 60
        offered, playing = (300, 100) if is_overloaded else (50, 50)
        experience = {"viewer_count": offered, "requested_s": offered, "played_s": playing}
        experience |= {"fetch_count": 10, "fetched_bitrate_pct": 1000, "served_join_count": 1}
        experience |= {key: values[second] for key, values in changes.items() if second in values}
        builder.add_record("interval", second, groups={"fan": experience}, **totals)
        if is_overloaded:
            builder.add_failure("join", 503, second, count=9, **REFUSAL)
        if second % 4 == 0:
            values = {"vmesh_peer_sent_packets_total": 4000}
            builder.add_record("metrics", second, duration_s=4, node_s=28, values=values)
    return builder


def measure_overload(builder):
    return builder.create_report()["overload"]["measured"]


def test_explicit_refusals_with_a_steady_audience_meet_every_goal():
    report = create_history().create_report()
    assert report["passed"]
    assert report["overload"]["measured"] == {
        "max_violations": 0,
        "max_early_refusals": 0,
        "min_audience_pct": 100,
        "max_rebuffer_pct": 0,
        "max_unanswered_join_pct": 0,
        "max_moves": 0,
        "max_acknowledgement_increase_ms": 0,
        "bystander_delay_p99_ms": 20,
        "max_peer_packet_pct": 100,
        "max_return_s": 0,
    }


def test_collapse_fails_only_the_overload():
    seconds = range(41, 61)
    builder = create_history(
        played_s=dict.fromkeys(seconds, 20), stalled_s=dict.fromkeys(seconds, 80)
    )
    report = builder.create_report()
    assert (report["passed_before_overload"], report["passed"]) == (True, False)
    assert report["measured"]["max_rebuffer_pct"] == 0
    assert report["overload"]["measured"]["min_audience_pct"] == 20
    assert report["overload"]["measured"]["max_rebuffer_pct"] == 32


def test_admitting_fewer_than_the_known_capacity_lowers_the_audience():
    builder = create_history()
    builder.document["overload"]["capacity_viewers"] = 200
    assert measure_overload(builder)["min_audience_pct"] == 50


def test_timeout_and_other_errors_are_unanswered_joins():
    builder = create_history()
    builder.add_failure("join", -1, 30, count=10, duration_s=1)
    builder.add_failure("join", 503, 30, count=6, code="unavailable", has_retry_after=True)
    assert measure_overload(builder)["max_unanswered_join_pct"] == 3.2


@pytest.mark.parametrize(("is_allowed", "expected_count"), [(False, 1), (True, 0)])
def test_close_before_the_handshake_needs_the_stated_limit(is_allowed, expected_count):
    builder = create_history()
    builder.document["allows_closed_handshakes"] = is_allowed
    builder.add_failure("join", 0, 30, code="closed_in_handshake")
    assert measure_overload(builder)["max_violations"] == expected_count


def test_close_before_the_handshake_without_overload_violates_p15():
    builder = HistoryBuilder()
    builder.document["allows_closed_handshakes"] = True
    builder.add_failure("join", 0, 30, code="closed_in_handshake")
    assert builder.create_report()["violation_counts"] == {"P15": 1}


def test_only_the_leases_of_a_lost_node_may_move():
    builder = create_history()
    builder.add_fault(30, 5, kind="crash")
    builder.add_lease(31, "n2", 2)
    builder.add_lease(33, "n3", 3)
    assert measure_overload(builder)["max_moves"] == 1


def test_packets_that_rise_past_capacity_are_measured():
    builder = create_history()
    for record in builder.find_records("metrics"):
        if record["time_s"] > 20:
            record["values"] = {"vmesh_peer_sent_packets_total": 6000}
    assert measure_overload(builder)["max_peer_packet_pct"] == 150


def test_refusals_outside_the_overload_are_measured():
    builder = create_history()
    builder.add_failure("join", 503, 5, count=3, **REFUSAL)
    builder.add_failure("join", 503, 82, **REFUSAL)
    measured = measure_overload(builder)
    assert (measured["max_early_refusals"], measured["max_return_s"]) == (3, 20)


def test_bitrate_that_stays_low_never_returns():
    builder = create_history(fetched_bitrate_pct=dict.fromkeys(range(20, 110), 700))
    assert measure_overload(builder)["max_return_s"] == INFINITE


@pytest.mark.parametrize(("priority", "is_violated"), [("high", True), ("low", False)])
@pytest.mark.parametrize("code", ["overloaded", "rendition_shed"])
def test_shedding_a_channel_beside_a_lower_priority_violates_p29(code, priority, is_violated):
    builder = create_history()
    builder.find_records("run")[0]["channels"][0]["priority"] = priority
    builder.add_lease(1, "n1", 2, channel="b", cause="off_air")
    for record in builder.find_records("entry", channel="b"):
        record["host"] = "h7"
    for second in range(20, 40):
        builder.add_failure("playlist", 503, second, code=code, has_retry_after=True)
        key = {"channel": "b", "rendition": "720p", "sequence": second}
        builder.add_record("segment_appended", second, node="n1", epoch=2, **key)
    assert ("P29" in builder.create_report()["overload"]["violation_counts"]) == is_violated


@pytest.mark.parametrize(("transcoding", "expected"), [("on_demand", True), ("always", False)])
def test_only_an_on_demand_channel_may_offer_its_source_alone(transcoding, expected):
    builder = HistoryBuilder()
    builder.find_records("run")[0]["channels"][0]["transcoding"] = transcoding
    builder.find_records("offer", channel="a")[0]["renditions"] = ["source"]
    for record_type in ("entry", "arrival", "body", "segment"):
        for rendition in ("720p", "480p", "360p"):
            builder.remove_records(record_type, channel="a", rendition=rendition)
    assert builder.create_report()["passed"] == expected


def test_audience_leaves_before_the_broadcasts_end_one_by_one():
    scenario = load_scenario(SCENARIO_DIRECTORY / "tenth_size.json")
    schedule = create_schedule(scenario)
    assert {tuple(item["leave_s"]) for item in create_audiences(scenario, schedule)} == {(165, 181)}
    ends_s = sorted(channel.broadcasts[-1].end_s for channel in schedule.channels)
    assert 181 <= ends_s[0] < 182 and 188 < ends_s[-1] <= 189


@pytest.mark.parametrize("name", ["full_size", "tenth_size"])
def test_continued_fleet_scenario_starts_as_the_plain_one(name):
    plain = load_scenario(SCENARIO_DIRECTORY / f"{name}.json")
    continued = load_scenario(SCENARIO_DIRECTORY / f"{name}_overload.json")
    start_s = continued["overload"]["start_s"]
    assert start_s >= plain["duration_s"] - plain["ending_s"]
    continued["surges"] = [item for item in continued["surges"] if item["at_s"] < start_s]
    differing = {key for key in plain if plain[key] != continued[key]}
    assert differing == {"name", "purpose", "duration_s", "overload"}


def test_overload_times_must_rise():
    with pytest.raises(BenchError, match="overload.peak_s is 1, expected at least start_s=16"):
        load_scenario(SCENARIO_DIRECTORY / "overload_uplink.json", ["overload.peak_s=1"])
