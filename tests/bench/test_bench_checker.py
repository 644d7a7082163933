"""Each kind of violation in a constructed history must fail the run."""

import json
from datetime import datetime, timezone

import pytest
from history_builder import DELAY_S, RENDITIONS, HistoryBuilder

from vmesh_bench.history import History, read_remote_logs
from vmesh_bench.measures import RANKS
from vmesh_bench.node_logs import AUDITED_EVENTS
from vmesh_bench.report import INFINITE
from vmesh_bench.scenario import PASS_KEYS, validate_scenario

STREAM = {"channel": "a", "rendition": "720p", "host": "h7"}
INGEST = {"channel": "a", "session_id": ord("a"), "host": "h1"}


def update_record(record_type, **fields):
    return lambda history: history.find_record(record_type).update(fields)


def copy_record(record_type, **fields):
    return lambda history: history.records.append(history.find_record(record_type) | fields)


def add_record(record_type, **fields):
    return lambda history: history.add_record(record_type, 20, **fields)


def add_failure(request, status, **fields):
    return lambda history: history.add_failure(request, status, **fields)


def update_session(**fields):
    return lambda history: history.find_records("session")[0].update(fields)


def remove_segment(rendition, sequence):
    def modify_history(history):
        for record_type in ("entry", "arrival", "body", "segment"):
            history.remove_records(record_type, channel="a", rendition=rendition, sequence=sequence)

    return modify_history


def add_moves(for_s, nodes, times=1, channel="a", renditions=("720p",)):
    def modify_history(history):
        history.add_fault(10, for_s, times=times)
        for rendition in renditions:
            for index, node in enumerate(nodes):
                history.add_lease(11 + 5 * index, node, index + 2, channel, rendition)

    return modify_history


def delay_after_recovery(history):
    history.add_fault(4, 1)
    history.delay_arrivals(21, 23.5)


def move_as_off_air_within_broadcast(history):
    history.add_fault(10, 0.5)
    history.add_lease(1, "n1", 2, cause="off_air")
    history.add_lease(11, "n2", 3, cause="off_air")


def move_during_surge(history):
    history.document["surges"] = [{"channel": "g/0", "viewer_group": "fan", "add": 1}]
    history.add_lease(11, "n7", 2)


def kill_replica_before_its_sync(kill_s):
    """The log of n2 ends before its sync of segment 5, which is due at 11.97 s."""

    def modify_history(history):
        history.add_record("kill", kill_s, targets=["n2"])
        for record in history.find_records("segment_synced", node="n2"):
            if record["time_s"] > 11:
                record["node"] = "n1"
        history.records.remove(history.find_record("segment_synced"))

    return modify_history


def repeat_frames_under_new_name(history):
    for record_type in ("segment", "body"):
        copy_record(record_type, rendition="720p.2")(history)


def refuse_join(history, time_s):
    history.add_failure("join", 503, time_s, code="overloaded", has_retry_after=True)


def move_bystander_beside_refusal(history):
    add_moves(2, ["n5"], channel="b")(history)
    refuse_join(history, 11)


def overload_successor(history):
    add_moves(2, ["n2"])(history)
    history.add_lease(13, "n3", 3, cause="cpu_overload")


def move_under_shared_loss(history):
    history.document["topology"]["loss_pct"] = 1
    history.add_lease(11, "n7", 2)


def move_under_viewer_overload(history):
    history.add_lease(11, "n7", 2)
    refuse_join(history, 11)


def lose_audience(history):
    history.add_audience({1: 1000}, {1: 500, 20: 440})
    refuse_join(history, 20)


def expire_segment_that_no_playlist_showed(history):
    history.remove_records("entry", channel="a", rendition="720p", sequence=2)
    history.add_failure("segment", 404)


def lose_frames_in_untimed_fault(history):
    history.add_fault(10, None, liveness="after_heal")
    remove_segment("source", 5)(history)


def stall_after_restart_beside_lost_replica(history):
    history.add_fault(4, None, kind="power_loss", liveness="after_heal")
    history.add_fault(10, 1, kind="restart", liveness="after_heal", node="n2")
    history.delay_arrivals(10, 16, "360p")


DAMAGES = {
    "P1 copy on a replica killed earlier": kill_replica_before_its_sync(11.5),
    "P1 copies of two versions": update_record("segment_synced", epoch=2),
    "P1 listed before the second copy": update_record("segment_synced", time_s=13),
    "P1 two copies on one node": update_record("segment_synced", node="n3"),
    "P2 served before saved": update_record("body", time_s=11),
    "P2 future segment served": add_record(
        "bad_input", mode="future_segment", node="n1", request="x", outcome="200", is_refused=False
    ),
    "P3 early expiry": add_failure("segment", 410),
    "P3 listed segment renamed": add_failure("segment", 503, code="rendition_shed"),
    "P3 listed part renamed": add_failure("part", 503, code="rendition_shed"),
    "P3 expiry before a later number": expire_segment_that_no_playlist_showed,
    "P3 unavailable for 4 s": add_record("unavailable", sequence=1, status=503, **STREAM),
    "P4 missing number": remove_segment("720p", 5),
    "P4 skipped frames": update_record("segment", first_frame_index=360),
    "P4 wrong URI": update_record("entry", uri="6.seg"),
    "P5 two versions": copy_record("body", hash=99),
    "P6 wrong bytes": update_record("segment", verdict="wrong_bytes"),
    "P6 forked state": update_record("segment", initial_state="other"),
    "P6 unverified body": update_record("body", hash=99),
    "P6 unframed body": add_failure("segment", -2),
    "P7 repeated frames": update_record("segment", first_frame_index=0),
    "P7 frames repeated under a new name": repeat_frames_under_new_name,
    "P7 acknowledged frames missing": remove_segment("source", 19),
    "P7 frames lost in an untimed fault": lose_frames_in_untimed_fault,
    "P7 last GOP cut short": lambda h: h.find_record("segment", 19, "source").update(frame_count=9),
    "P7 acknowledgement regresses": add_record(
        "ingest", event="acknowledgement_out_of_range", minimum=9, maximum=9, **INGEST
    ),
    "P8 end falls": add_record("playlist_step", to=[0, 4], **{"from": [0, 5]}, **STREAM),
    "P8 start falls": add_record("playlist_step", to=[0, 6], **{"from": [1, 5]}, **STREAM),
    "P8 entries differ": copy_record("entry", duration_s=1),
    "P8 playlist disappears": add_failure("playlist", 404),
    "P8 playlist continues after its end": add_record("playlist_end", sequence=5, **STREAM),
    "P9 stall": lambda history: history.delay_arrivals(11, 14.5),
    "P9 last segment never arrives": remove_segment("720p", 19),
    "P10 refusal without Retry-After": add_failure("join", 503),
    "P10 reset": add_failure("join", 0),
    "P10 hang": add_failure("join", -1, duration_s=2.1),
    "P10 lowest withdrawn": add_record("offer", channel="a", renditions=["source", "720p"]),
    "P11 two holders": lambda history: history.add_lease(9, "n2", 1),
    "P11 epoch falls": lambda history: history.add_lease(9, "n1", 0),
    "P12 standby beside the primary": update_record("checkpoint_received", node="n1"),
    "P13 slow acknowledgement": update_session(acknowledgement_delays_ms=[1100] + [5] * 19),
    "P13 no acknowledgement": update_session(outcome="unfinished", acknowledged_count=600),
    "P14 no catch-up": delay_after_recovery,
    "P15 refusal when idle": add_failure("join", 503, code="overloaded", has_retry_after=True),
    "P15 withdrawal when idle": add_record("offer", channel="a", renditions=["source", "360p"]),
    "P16 surge moves a lease": move_during_surge,
    "P17 bystander moves": add_moves(2, ["n5"], channel="b"),
    "P17 bystander moves beside a refused join": move_bystander_beside_refusal,
    "P17 takeover overloads a node": overload_successor,
    "P17 storm": add_moves(2, ["n2"], renditions=("source", "720p", "480p")),
    "P18 short outage moves a lease": add_moves(0.5, ["n2"]),
    "P18 shared loss moves a lease": move_under_shared_loss,
    "P18 move within a broadcast has the cause off_air": move_as_off_air_within_broadcast,
    "P18 churn": add_moves(2, ["n2", "n1", "n2"], times=3),
    "P20 unaligned renditions": update_record("segment", frame_count=30),
    "P20 discontinuity within a session": update_record("entry", discontinuity=1),
    "P20 playlist ends without a merge": add_record("playlist_end", sequence=19, **STREAM),
    "P20 target duration changes": update_record("entry", target_duration_s=3),
    "P21 resume point below served frames": add_record(
        "ingest", event="ready", next_frame_index=60, **INGEST
    ),
    "P21 first publisher not fenced": update_session(ending="fenced", outcome="vanished"),
    "P23 stall after a restart": stall_after_restart_beside_lost_replica,
    "P24 viewers move a lease": move_under_viewer_overload,
    "P24 audience collapses": lose_audience,
    "P28 fan-in": add_record("frame_fan_in_peak", node="n1", channel="a", sequence=129),
    "crash of a node": add_record("unexpected_exit", process="n1"),
}


@pytest.fixture
def history():
    return HistoryBuilder()


def test_faultless_history_passes_and_has_every_measure(history):
    report = history.create_report()
    assert report["violations"] == []
    assert report["passed"]
    assert tuple(report["measured"]) == PASS_KEYS
    assert report["measured"]["steady_delay_p99_ms"] == pytest.approx(20)


@pytest.mark.parametrize("name", DAMAGES)
def test_damaged_history_violates_promise(history, name):
    DAMAGES[name](history)
    report = history.create_report()
    assert name.split()[0] in report["violation_counts"]
    assert report["valid"] and not report["passed"]


def test_replica_killed_after_segment_was_due_may_have_synced_it(history):
    kill_replica_before_its_sync(11.98)(history)
    assert history.create_report()["passed"]

    fields = {"channel": "a", "rendition": "720p", "epoch": 1, "sequence": 5}
    history.add_record("segment_appended", 11.981, node="n1", **fields)
    assert history.create_report()["violation_counts"] == {"P1": 1, "P2": 1}


def test_request_before_listing_may_get_404(history):
    history.add_failure("segment", 404, sequence=15)
    assert history.create_report()["passed"]


def test_overloaded_encoders_excuse_second_move(history):
    overload_successor(history)
    history.document["topology"]["node_cores"] = 1
    history.find_records("run")[0]["channels"][0]["encode_cores"] = [3, 1, 1]
    assert "P17" not in history.create_report()["violation_counts"]


@pytest.mark.parametrize(
    ("cores", "viewer_count", "missing_cpu_s", "violates"),
    [(5.5, 50_000, 0, False), (4.5, 50_000, 0, True), (5.5, 1000, 0, True), (4.5, 50_000, 9, True)],
    ids=["exhausted", "below 70%", "wasted", "rebound of a sample"],
)
def test_only_quotas_that_demand_exhausts_excuse_refusal(
    history, cores, viewer_count, missing_cpu_s, violates
):
    history.document["topology"]["node_cores"] = 1
    history.add_audience({1: viewer_count}, {1: viewer_count})
    for time_s in range(40):
        cpu_s = cores * time_s - missing_cpu_s * (time_s == 15)
        history.add_record("resources", time_s, anonymous_kib=1, node_cpu_s=cpu_s)
    refuse_join(history, 20)
    assert ("P15" in history.create_report()["violation_counts"]) == violates


@pytest.mark.parametrize(
    ("time_s", "duration_s", "violates"),
    [(7, 1, True), (7, 3, False), (25, 3, True)],
    ids=["before the overload", "during it", "after the recovery time"],
)
def test_blocking_reload_is_refused_at_the_end_of_its_wait(history, time_s, duration_s, violates):
    history.document["topology"]["node_uplink_mbps"] = 10
    history.add_audience({1: 0, 10: 50_000, 11: 0}, {1: 0})
    history.add_failure("playlist", 503, time_s, code="overloaded", duration_s=duration_s)
    assert ("P15" in history.create_report()["violation_counts"]) == violates


def test_viewers_that_leave_are_no_lost_audience(history):
    history.add_audience({1: 1000, 20: 500}, {1: 500, 20: 250})
    refuse_join(history, 20)
    assert "P24" not in history.create_report()["violation_counts"]


@pytest.mark.parametrize(("lost_nodes", "violates"), [(["n1"], True), (["n1", "n3"], False)])
def test_channel_with_two_intact_replicas_resumes_after_power_loss(lost_nodes, violates):
    history = HistoryBuilder(duration_s=140)
    for node in lost_nodes:
        history.add_fault(4, None, kind="power_loss", liveness="after_heal", node=node)
    history.add_fault(10, 1, kind="power_loss", liveness="after_heal", node="n2")
    history.delay_arrivals(10, 135, "360p")
    assert ("P23" in history.create_report()["violation_counts"]) == violates


@pytest.mark.parametrize(("kind", "is_excused"), [("power_loss", True), ("crash", False)])
def test_only_power_loss_beside_lost_replica_excuses_long_stall(history, kind, is_excused):
    history.add_fault(4, None, kind="power_loss")
    history.add_fault(10, 1, kind=kind, liveness="after_heal", node="n2")
    for rendition in RENDITIONS:
        history.delay_arrivals(10, 30, rendition)
    history.add_record("playlist_end", 41, sequence=19, **STREAM)
    assert history.create_report()["passed"] == is_excused


@pytest.mark.parametrize(
    ("kind", "node", "channel", "merge_s", "violates"),
    [
        ("power_loss", "n2", "a", 30, False),
        ("crash", "n2", "a", 30, True),
        ("power_loss", "n1", "a", 30, True),
        ("power_loss", "n2", "b", 30, True),
        ("power_loss", "n2", "a", 9, True),
        ("power_loss", "n2", "a", 42, True),
    ],
)
def test_logged_merge_after_power_loss_of_survivor_may_end_playlist(
    history, kind, node, channel, merge_s, violates
):
    history.add_fault(10, 1, kind=kind, node=node)
    detail = "replicas=[n1,n2,n3], membership_number=3, excluded_replica=n1"
    history.add_record("frame_tails_merged", merge_s, channel=channel, detail=detail)
    history.add_record("playlist_end", 41, sequence=19, **STREAM)
    assert ("P20" in history.create_report()["violation_counts"]) == violates


@pytest.mark.parametrize("is_segment_lost", [False, True])
def test_late_withdrawn_source_without_logs_never_passes(history, is_segment_lost):
    history.remove_records("logs_collected")
    history.remove_records("segment_synced")
    history.add_record("offer", 10, channel="a", renditions=["720p", "480p", "360p"])
    history.find_record("entry", rendition="source")["time_s"] = 30
    if is_segment_lost:
        remove_segment("source", 5)(history)
    report = history.create_report()
    assert ("P7" in report["violation_counts"]) == is_segment_lost
    assert any("P7 is unchecked" in item for item in report["invalid_reasons"]) != is_segment_lost
    assert report["unchecked_promises"] == ["P1", "P2"]


def list_p7_messages(history):
    violations = history.create_report()["violations"]
    return [item["message"].rpartition(": ")[2] for item in violations if item["promise"] == "P7"]


@pytest.mark.parametrize(
    ("start_s", "ready_s", "expected"),
    [
        (-4, -4, "lost, since later frames are saved"),
        (-4, 45, "not listed in 6 s, and never fetched"),
        (45, -4, "lost, since later frames are saved"),
    ],
)
def test_frames_are_lost_if_a_session_with_a_later_ready_is_saved(
    history, start_s, ready_s, expected
):
    session = history.find_records("session", channel="a")[0] | {"session_id": 1}
    session |= dict.fromkeys(("frame_count", "sent_count", "acknowledged_count"), 60)
    history.records.append(session | {"start_s": start_s})
    history.add_record("ingest", ready_s, event="ready", **INGEST | {"session_id": 1})
    assert list_p7_messages(history) == [expected]


def test_missing_frames_in_an_unfetched_segment_name_it(history):
    remove_segment("source", 5)(history)
    expected = "lost, or in the unfetched segments [5], since later frames are saved"
    assert list_p7_messages(history) == [expected]


@pytest.mark.parametrize(("status", "code"), [(404, ""), (503, "overloaded")])
def test_verification_failure_counts_for_p3_and_excuses_no_delay(history, status, code):
    history.delay_arrivals(10, 13)
    expected = history.create_report()["measured"]["steady_delay_p99_ms"]
    history.add_failure("segment", status, 12, code=code)
    history.records[-1]["type"] = "verification_failure"
    report = history.create_report()
    assert ("P3" in report["violation_counts"]) == (status == 404)
    assert report["measured"]["steady_delay_p99_ms"] == expected


def test_late_or_overflowing_link_emulator_invalidates_run(history):
    counters = {"packet_count": 9, "byte_count": 9, "lost_count": 0, "max_packet_bytes": 1}
    history.document["pass"]["steady_delay_p99_ms"] = 50
    history.add_record("link_emulator", 60, overflow_count=2, lateness_us=[[6000, 7]], **counters)
    assert history.create_report()["invalid_reasons"] == [
        "vmesh-link ran 6.0 ms late at p99, limit 5.0 ms",
        "vmesh-link's queues overflowed by 2 packets",
    ]


def test_unrepaired_loss_violates_repair_promise():
    history = HistoryBuilder(duration_s=130)
    history.add_fault(5, None, kind="power_loss")
    assert history.create_report()["violation_counts"] == {"P19": 1}

    roles = history.find_records("roles", channel="a")[0]
    repaired = roles | {"time_s": 60, "replicas": ["n7", "n2", "n3"], "incomplete_replicas": ["n7"]}
    history.records.append(repaired)
    assert history.create_report()["violation_counts"] == {"P19": 1}
    repaired["incomplete_replicas"] = []
    assert history.create_report()["passed"]


def test_failover_is_measured_apart_from_steady_delay(history):
    add_moves(2, ["n7"])(history)
    history.delay_arrivals(10, 13.5)
    report = history.create_report()
    assert report["passed"]
    assert report["measured"]["failover_delay_p99_ms"] == pytest.approx(1533.3, abs=0.1)
    assert report["measured"]["max_recovery_s"] == pytest.approx(3.513, abs=0.001)
    assert report["measured"]["steady_delay_p99_ms"] == pytest.approx(20)
    assert report["measured"]["max_moves_per_rendition"] == 1
    assert report["faults"][0]["takeovers"] == {"c7": 1}


@pytest.mark.parametrize(
    ("liveness", "arrival_s", "expected"),
    [("after_heal", 23, True), ("after_heal", 24.5, False), ("bounded", 23, False)],
)
def test_recovery_is_timed_from_heal_only_when_requested(history, liveness, arrival_s, expected):
    history.add_fault(10, 10, liveness=liveness)
    history.delay_arrivals(10, arrival_s)
    assert history.create_report()["passed"] == expected


def test_missing_segments_have_infinite_delay(history):
    remove_segment("720p", 18)(history)
    remove_segment("720p", 19)(history)
    assert history.create_report()["measured"]["steady_delay_p99_ms"] == INFINITE


def test_failover_delay_is_split_into_stages(history):
    due_s = 12 - 1 / 30
    history.add_fault(due_s - 0.1, None, kind="power_loss")
    history.delay_arrivals(due_s, due_s + 0.75)
    fields = {"channel": "a", "rendition": "720p", "epoch": 2, "sequence": 5}
    history.add_record("lease_requested", due_s + 0.5, node="n2", **fields)
    history.add_lease(due_s + 0.52, "n2", 2)
    history.add_record("segment_appended", due_s + 0.6, node="n2", **fields)
    for node, delay_s in (("n2", 0.61), ("n3", 0.63), ("n4", 0.7)):
        history.add_record("segment_synced", due_s + delay_s, node=node, **fields)
    expected = {"detection_ms": 500, "acquire_ms": 20, "replay_ms": 80, "commit_ms": 30}
    expected |= {"delivery_ms": 120, "lost_roles": ["ingest", "replica", "primary"]}
    worst = history.create_report()["failovers"]["worst"][0]
    assert {key: worst[key] for key in expected} == expected


def test_steady_delay_is_split_into_stages(history):
    due_s = 12 - 1 / 30
    fields = {"channel": "a", "rendition": "720p", "epoch": 1, "sequence": 5}
    arrival_s = due_s + DELAY_S
    history.add_record("segment_appended", due_s + 0.002, node="n1", **fields)
    history.add_record("segment_cached", arrival_s - 0.008, node="n2", **fields)
    history.add_record("segment_cached", arrival_s - 0.003, node="n7", **fields)
    stages = history.create_report()["steady_stages"]
    assert stages["encode"] == {"count": 1, **dict.fromkeys(RANKS, 2)}
    assert (stages["relay"]["p50_ms"], stages["viewer_link"]["p50_ms"]) == (7, 3)


def test_node_costs_are_rates_between_two_readings(history):
    history.add_record("node_counters", 20, counters={"wal_syncs": 100, "written_bytes": 0})
    history.add_record("node_counters", 30, counters={"wal_syncs": 600, "written_bytes": 150_000})
    costs = history.create_report()["node_costs"]
    assert (costs["wal_syncs_per_s"], costs["written_per_retained_byte"]) == (50, 2)


def test_experience_measures_exclude_startup_within_limit(history):
    history.document["pass"] |= {"startup_p99_ms": 1000, "min_watch_pct": 95}
    counts = {"viewer_count": 4, "session_count": 4, "refused_session_count": 1}
    times = {"requested_s": 101, "played_s": 90, "stalled_s": 10}
    experience = counts | times | {"played_bits": 3, "preferred_bits": 4}
    totals = dict.fromkeys(("playlist_count", "segment_count", "segment_bytes"), 0)
    history.add_record("interval", 1, groups={"fan": experience}, **totals)
    history.add_record("startup", 1, group="fan", is_admitted=True, histogram_us=[[500_000, 2]])
    report = history.create_report()
    expected = {"startup_p99_ms": 500, "max_rebuffer_pct": 10, "min_watch_pct": 90}
    expected |= {"min_bitrate_pct": 75, "max_refused_pct": 25}
    assert expected.items() <= report["measured"].items()
    assert report["failed_limits"] == ["min_watch_pct=90, expected at least 95"]


@pytest.mark.parametrize("reason", ["late", "fired 0 of 1", "processes finished", "onsets.json"])
def test_run_is_invalid_when_harness_fell_short(history, reason):
    history.add_fault(10, 1)
    if reason == "late":
        history.document["pass"]["steady_delay_p99_ms"] = 9
    elif reason == "onsets.json":
        history.find_records("fault")[0]["is_external"] = True
    else:
        history.remove_records("summary" if "finished" in reason else "fault")
    report = history.create_report()
    assert not report["valid"] and not report["passed"]
    assert reason in report["invalid_reasons"][0]


def replace_events_with_remote_logs(history, directory):
    """Move the audited records into log files, as if they were copied from other hosts."""
    for index in range(1, 8):
        (directory / f"n{index}").mkdir()
    for record in [item for item in history.records if item["type"] in AUDITED_EVENTS]:
        time = datetime.fromtimestamp(record["time_s"], timezone.utc)
        event = record | {"event": record["type"], "time": time.strftime("%Y-%m-%dT%H:%M:%S.%fZ")}
        with (directory / record["node"] / "log.jsonl").open("a") as file:
            file.write(json.dumps(event) + "\n")
    for record_type in (*AUDITED_EVENTS, "logs_collected"):
        history.remove_records(record_type)


def add_remote_logs(history, directory):
    scenario = validate_scenario(history.document)
    history.records += read_remote_logs(History(scenario, history.records), directory)


@pytest.mark.parametrize("sync_delay_s, violates", [(0, False), (0.04, False), (0.07, True)])
def test_remote_logs_audit_syncs_beyond_clock_skew(history, tmp_path, sync_delay_s, violates):
    history.find_record("segment_synced")["time_s"] += sync_delay_s
    replace_events_with_remote_logs(history, tmp_path)
    add_remote_logs(history, tmp_path)
    report = history.create_report()
    assert report["valid"]
    assert set(report["violation_counts"]) == ({"P1", "P2"} if violates else set())


def test_retained_subscriptions_compare_end_of_load_with_peak(history):
    for time_s in (1, 2, 3, 4, 30):
        history.add_record("stream_opened", time_s)
    for time_s in (20, 21, 22, 23, 41):
        history.add_record("stream_closed", time_s)
    assert history.create_report()["measured"]["max_retained_subscription_pct"] == 25


def test_missing_remote_log_invalidates_run(history, tmp_path):
    replace_events_with_remote_logs(history, tmp_path)
    (tmp_path / "n7").rmdir()
    add_remote_logs(history, tmp_path)
    assert not history.create_report()["valid"]


def test_failover_delay_covers_rendition_that_lost_only_a_relay(history):
    history.add_fault(10, None, kind="power_loss", node="n4")
    history.delay_arrivals(10, 13)
    assert history.create_report()["measured"]["failover_delay_max_ms"] == pytest.approx(20)

    history.add_record("segment_cached", 8, node="n4", channel="a", rendition="720p", sequence=3)
    report = history.create_report()
    assert report["measured"]["failover_delay_max_ms"] == pytest.approx(1033.3, abs=0.1)
    assert report["failovers"]["by_lost_roles"]["relay"]["count"] == 1


@pytest.mark.parametrize(("statuses", "is_gap"), [([503, -1], False), ([503, 404], True)])
def test_unfetched_number_is_a_gap_only_if_a_node_denied_it(history, statuses, is_gap):
    remove_segment("720p", 5)(history)
    for status in statuses:
        history.add_failure("segment", status, sequence=5)
    promises = history.create_report()["violation_counts"]
    assert "P3" in promises and ("P4" in promises) == is_gap


def test_subject_is_measured_after_its_takeover(history):
    history.document["pass"] |= {"max_subject_cores": 1.5, "min_subject_viewer_mbps": 9}
    history.add_fault(16, None, kind="crash", node="n7")
    for time_s in range(2, 60, 2):
        threads = {"node main": [4000 if time_s > 26 else 9000, 0, 1, 0]}
        metrics = {"vmesh_viewer_bytes_total": 2_000_000}
        history.add_record("subject", time_s, duration_s=2, threads=threads, metrics=metrics)
    assert history.create_report()["failed_limits"] == [
        "max_subject_cores=2, expected at most 1.5",
        "min_subject_viewer_mbps=8, expected at least 9",
    ]


@pytest.mark.parametrize(("time_s", "violates"), [(49, True), (51, False)])
def test_playlist_may_expire_only_with_its_last_segment(history, time_s, violates):
    history.find_records("run")[0]["channels"][0]["retention_s"] = 10
    history.add_failure("playlist", 410, time_s=time_s)
    assert ("P8" in history.create_report()["violation_counts"]) == violates


@pytest.mark.parametrize(("offer_s", "expected_s"), [(13, 3), (None, INFINITE)])
def test_ladder_start_counts_from_the_surge(history, offer_s, expected_s):
    history.document["surges"] = [{"at_s": 10, "channel": "g/0", "viewer_group": "fan", "add": 9}]
    channel = history.find_records("run")[0]["channels"][0]
    channel |= {"transcoding": "on_demand", "reference": "g/0"}
    history.find_records("offer", channel="a")[0]["renditions"] = ["source"]
    if offer_s:
        history.add_record("offer", offer_s, channel="a", renditions=RENDITIONS)
    measured = history.create_report()["measured"]
    assert measured["max_ladder_start_s"] == expected_s
    assert measured["max_on_demand_ladders"] == (1 if offer_s else 0)


def test_repair_ends_with_the_first_poll_of_complete_replicas_elsewhere():
    history = HistoryBuilder(duration_s=140)
    history.add_fault(10, None, kind="power_loss", node="n3")
    assert history.create_report()["measured"]["max_repair_s"] == INFINITE
    renditions = dict.fromkeys(RENDITIONS, {"primary": "n1", "standbys": ["n2", "n7"], "epoch": 1})
    roles = {"ingest": "n1", "replicas": ["n1", "n2", "n7"], "renditions": renditions}
    history.add_record("roles", 40, channel="a", incomplete_replicas=["n7"], **roles)
    history.add_record("roles", 55, channel="a", incomplete_replicas=[], **roles)
    assert history.create_report()["measured"]["max_repair_s"] == 45
