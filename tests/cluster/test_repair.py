"""Permanent losses, grey failures, and the loss of the control plane."""

import contextlib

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
