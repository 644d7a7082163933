"""Tests of scenario validation, and of the schedule and plans derived from a scenario."""

import json
from pathlib import Path

import pytest

from vmesh_bench.common import BenchError
from vmesh_bench.plan import Shard, create_plans
from vmesh_bench.scenario import load_scenario, validate_scenario
from vmesh_bench.schedule import create_schedule

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
CHANNELS = {"group": "sport", "count": 2, "ladder_kbps": [400, 200, 100, 50]}
INGEST = {"role": "ingest", "channel": "sport/0"}


def create_document(**fields):
    return {"duration_s": 60, "topology": {"cabinets": [1, 1, 1]}, "channels": [CHANNELS]} | fields


def create_faults(**fields):
    return {"faults": [{"at_s": 5, "kind": "crash", "target": INGEST} | fields]}


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.json")), ids=lambda p: p.stem)
def test_shipped_scenario_is_valid_and_normalizes_idempotently(path):
    scenario = load_scenario(path)
    assert scenario["name"] == path.stem
    assert validate_scenario(json.loads(json.dumps(scenario))) == scenario


def test_overrides_replace_nested_values():
    overrides = ["topology.rtt_ms=20", "viewers.0.reload=poll"]
    scenario = load_scenario(SCENARIO_DIRECTORY / "failover.json", overrides)
    assert (scenario["topology"]["rtt_ms"], scenario["viewers"][0]["reload"]) == (20, "poll")


@pytest.mark.parametrize("override", ["seed", "viewers.9.abr=true", "viewers.x=1", "seed.a=1"])
def test_override_without_parent_or_value_is_rejected(override):
    with pytest.raises(BenchError, match="expected KEY=VALUE"):
        load_scenario(SCENARIO_DIRECTORY / "failover.json", [override])


def test_accepts_bom_crlf_and_null(tmp_path):
    path = tmp_path / "windows.json"
    text = json.dumps(create_document(faults=None), indent=1).replace("\n", "\r\n")
    path.write_bytes(b"\xef\xbb\xbf" + text.encode())
    assert load_scenario(path)["faults"] == []


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"duration": 1}, "duration is an unknown key, expected one of name,"),
        ({"duration_s": None}, "duration_s is missing, expected a number"),
        ({"duration_s": True}, "duration_s is true, expected a number"),
        ({"duration_s": float("nan")}, "duration_s is NaN, expected a number"),
        ({"topology": {"cabinets": [1, 0, 1]}}, "topology.cabinets[1] is 0, expected an integer"),
        ({"channels": [CHANNELS, CHANNELS]}, 'channels[1].group is "sport", expected a unique'),
        ({"viewers": [{"group": "a", "reload": "x"}]}, "expected one of poll, blocking"),
        ({"pass": {"max_delay": 1}}, "pass.max_delay is an unknown key"),
        (create_faults(args={"mode": "x"}), "faults[0].args.mode is an unknown key"),
        (create_faults(target=INGEST | {"channel": "sport/2"}), "expected one of sport/0..1"),
        (create_faults(target=INGEST | {"rendition": 4}), "rendition is 4, expected an integer"),
        (create_faults(target={"role": "standby"}), "target.channel is missing"),
        (create_faults(target={"role": "same_as", "ref": "x"}), "the id of an earlier fault"),
        (create_faults(at_s=60), "faults[0].at_s is 60, expected less than 60"),
        (create_faults(for_s=3, repeat={"times": 2, "every_s": 1}), "at least for_s=3"),
    ],
)
def test_error_names_file_key_and_expected_value(tmp_path, fields, expected):
    path = tmp_path / "wrong.json"
    path.write_text(json.dumps(create_document(**fields)))
    with pytest.raises(BenchError) as error:
        load_scenario(path)
    assert str(error.value).startswith(f"{path}: ")
    assert expected in str(error.value)


def test_churn_spares_named_channels_and_follows_seed():
    churn = {"mean_live_s": 5, "mean_off_s": 2, "abrupt_pct": 100}
    scenario = validate_scenario(
        create_document(channels=[CHANNELS | {"churn": churn}], **create_faults())
    )
    named, other = create_schedule(scenario).channels
    assert [item.ending for item in named.broadcasts] == ["end"]
    assert other.broadcasts[0].ending == "vanish"
    assert other.broadcasts == create_schedule(scenario).channels[1].broadcasts
    assert other.broadcasts != create_schedule(scenario | {"seed": 1}).channels[1].broadcasts


def test_fault_waits_for_phase_of_its_channel():
    schedule = create_schedule(validate_scenario(create_document(**create_faults(phase=0.9))))
    onset_s = schedule.faults[0].onsets_s[0]
    assert 5 <= onset_s < 7
    assert (onset_s - schedule.channels[0].broadcasts[0].start_s) % 2 == pytest.approx(1.8)


@pytest.mark.parametrize("limit_ms, expected_count", [(None, 1), (500, 1), (50, 3)])
def test_tight_delay_limit_spreads_viewers_over_more_processes(
    monkeypatch, limit_ms, expected_count
):
    monkeypatch.setattr("os.cpu_count", lambda: 8)
    viewers = [{"group": "fan", "count": 700, "rendition_weights": [1, 0, 0, 0]}]
    scenario = validate_scenario(create_document(viewers=viewers))
    scenario["pass"]["steady_delay_p99_ms"] = limit_ms
    assert len(create_plans(scenario, create_schedule(scenario), {}, Shard())) == expected_count


def test_shards_together_run_each_viewer_once():
    surge = {"at_s": 1, "channel": "sport/0", "viewer_group": "fan", "add": 880_000}
    document = create_document(viewers=[{"group": "fan", "count": 20_000}], surges=[surge])
    scenario = validate_scenario(document)
    schedule = create_schedule(scenario)
    counts = [
        sum(audience["count"] for audience in plan["audiences"])
        for index in range(7)
        for plan in create_plans(scenario, schedule, {}, Shard(index, 7))
    ]
    assert sum(counts) == 900_000
    assert max(counts) <= 9002


def test_viewers_of_a_channel_group_spread_over_its_channels_and_the_shards():
    cold = CHANNELS | {"group": "cold", "count": 12, "start_s": 10, "ramp_s": 20}
    viewers = [{"group": "few", "count": 24, "channel_group": "cold"}]
    scenario = validate_scenario(create_document(channels=[CHANNELS, cold], viewers=viewers))
    schedule = create_schedule(scenario)
    starts_s = [channel.broadcasts[0].start_s for channel in schedule.channels[2:]]
    assert 10 <= min(starts_s) < 20 < max(starts_s) <= 30
    watched_names = []
    for index in range(8):
        (plan,) = create_plans(scenario, schedule, {}, Shard(index, 8))
        assert [item["count"] for item in plan["audiences"]] == [1, 1, 1]
        assert len(plan["channels"]) == 3
        watched_names += [plan["channels"][i["channel_index"]]["name"] for i in plan["audiences"]]
    assert sorted(watched_names) == sorted(2 * [channel.name for channel in schedule.channels[2:]])


def test_plan_has_only_its_own_channels_and_their_faults():
    target = {"role": "broadcaster", "channel": "sport/1"}
    scenario = validate_scenario(create_document(**create_faults(kind="disconnect", target=target)))
    schedule = create_schedule(scenario)
    for channel, expected_indexes in zip(schedule.channels, ([], [0])):
        (plan,) = create_plans(scenario, schedule, {channel.name: "key"}, Shard())
        assert [item["name"] for item in plan["channels"]] == [channel.name]
        assert [item["channel_index"] for item in plan["faults"]] == expected_indexes
