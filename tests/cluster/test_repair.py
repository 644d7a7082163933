"""Permanent losses, grey failures, and the loss of the control plane."""

import contextlib
import json
import shutil

from support.ingest import IngestConnection, create_hello
from support.viewer import fetch_definitive
from support.waiting import wait_until


def test_lost_replica_is_replaced_and_drops_its_segments_when_it_returns(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress(segment_count=2)
    lost, survivor, _ = cluster.get_replicas(stream.channel)
    expected = cluster.read_segment_files(survivor)

    def has_three_other_copies():
        replicas = cluster.get_replicas(stream.channel)
        copies = [cluster.read_segment_files(replica) for replica in replicas]
        return lost not in replicas and all(expected.items() <= item.items() for item in copies)

    with cluster.inject_fault("partition", [lost]):
        wait_until(has_three_other_copies, f"a replacement of {lost['id']}", timeout_s=120)
    wait_until(lambda: not cluster.read_segment_files(lost), f"no segment file at {lost['id']}")
    with cluster.inject_fault("kill", [survivor]):
        stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()


def test_failover_reconnects_and_joins_work_without_controllers_and_etcd(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    holders = [cluster.get_role_holder(stream.channel, role) for role in ("primary", "ingest")]
    with contextlib.ExitStack() as stack:
        for process in cluster.processes:
            if process["role"] != "node":
                stack.enter_context(cluster.inject_fault("kill", [process]))
        for holder in holders:
            with cluster.inject_fault("partition", [cluster.get_process(holder)]):
                stream.wait_for_progress(segment_count=2)
        for node in cluster.nodes:
            assert fetch_definitive(node, f"{stream.channel.name}/index.m3u8").status == 200
        broadcaster.finish()
        stream.verify()
    assert len(stream.get_salts("720p")) >= 2


def test_primary_with_a_hung_encoder_is_deposed(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    primary = cluster.get_role_holder(stream.channel, "primary")
    with cluster.emulate_faults([cluster.get_process(primary)], hang_encoders=True):
        stream.wait_for_progress(segment_count=2)
        assert cluster.get_role_holder(stream.channel, "primary") != primary
    broadcaster.finish()
    stream.verify()


def test_recover_needs_a_lost_quorum_and_keeps_the_survivors_segments(cluster, stream):
    name = stream.channel.name
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress(segment_count=2)
    broadcaster.finish()
    stream.verify()
    stream.stop()
    assert "channel_has_quorum" in cluster.run_command(
        "channel", "recover", name, expected_status=1
    )
    survivor, *lost = cluster.get_replicas(stream.channel)
    segment_count = sum(len(record.segments) for record in stream.records.values())
    wait_until(lambda: len(cluster.read_segment_files(survivor)) == segment_count, "every file")
    with cluster.inject_fault("kill", lost[:1]), cluster.inject_fault("kill", lost[1:]):
        for node in lost:
            shutil.rmtree(node["data_directory"])

    def has_two_empty_replicas():
        state = cluster.show_channel(name)
        return [problem["code"] for problem in state["problems"]].count("replica_empty") == 2

    wait_until(has_two_empty_replicas, "two empty replicas")
    assert "no_quorum" in cluster.run_command("channel", "show", name)
    cluster.run_command("channel", "recover", name)
    cluster.stop()
    cluster.start()  # Empties the caches.
    for node in cluster.nodes:
        for record in stream.records.values():
            for sequence, expected in record.segments.items():
                response = fetch_definitive(node, f"{record.path}/{sequence}.seg")
                assert (response.status, response.body) == (200, expected.body)
    state = cluster.show_channel(name)
    assert state["renditions"]["720p"]["next_sequence"] == 1_000_000_000
    with IngestConnection(survivor) as connection:
        connection.send_bytes(create_hello(stream.channel, broadcaster.session_id, 1000))
        assert connection.receive_error()["code"] == "session_closed"


def test_etcd_member_returns_to_its_zone_after_the_zone_was_lost(unstarted_cluster):
    options = ("--zones", "1,1,2,2,3,3", "--controller-option", "etcd_member_timeout=10s")
    cluster = unstarted_cluster.start(*options)
    cluster.create_channel("final")

    def list_member_zones():
        response = cluster.fetch_admin(cluster.get_process("c1-controller"), "/v1/cluster")
        members = json.loads(response.body)["etcd"] if response.status == 200 else []
        cabinets = [int(member["cabinet"][1:]) for member in members if member["up"]]
        return sorted((cabinet + 1) // 2 for cabinet in cabinets)

    wait_until(lambda: list_member_zones() == [1, 2, 3], "a member in each zone")
    with contextlib.ExitStack() as stack:
        for node_id in ("c5-n1", "c6-n1"):
            stack.enter_context(cluster.inject_fault("pause", cluster.get_cabinet(node_id)))
        wait_until(lambda: list_member_zones() in ([1, 1, 2], [1, 2, 2]), "a replacement", 180)
    wait_until(lambda: list_member_zones() == [1, 2, 3], "a member in the zone that returned", 180)
