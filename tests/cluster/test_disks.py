"""Disks that lose, corrupt or refuse data."""

import re
import shutil
from pathlib import Path

import pytest

from support.ingest import GOP_FRAMES, IngestConnection, create_hello
from support.waiting import wait_until

PAYLOAD_SIZE = 10_000  # Large enough that the source rendition refers to the write-ahead log.


def flip_middle_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def get_newest_wal(data_directory):
    return max(data_directory.glob("wal/*.wal"), key=lambda path: (len(path.name), path.name))


def damage_disk(damage, data_directory, backup_directory):
    if damage in ("empty", "rolled_back"):
        shutil.rmtree(data_directory)
        if damage == "rolled_back":
            shutil.copytree(backup_directory, data_directory)
    elif damage == "torn":
        wal = get_newest_wal(data_directory)
        wal.write_bytes(wal.read_bytes().rstrip(b"\0")[:-1001])
    else:
        # The newest log file is also an extent.
        for path in [*data_directory.glob("segments/*.seg"), get_newest_wal(data_directory)]:
            flip_middle_bit(path)
        flip_middle_bit(max(data_directory.glob("segments/*.ref")))


def test_deleted_channel_frees_its_part_of_shared_extents(unstarted_cluster, create_stream):
    cluster = unstarted_cluster.start("--node-option", "wal_file_mib=1", cabinet_sizes="1,1,1")
    payload_size, frame_count = 100_000, 2 * GOP_FRAMES
    kept, deleted = create_stream("kept"), create_stream("deleted")
    for broadcaster in [
        stream.start_broadcaster(frame_count=frame_count, payload_size=payload_size)
        for stream in (kept, deleted)
    ]:
        broadcaster.finish()
    for stream in (kept, deleted):
        stream.verify()
        stream.stop()

    def get_used_bytes(node):
        metrics = cluster.fetch_metrics(node)
        return float(re.search(r"^vmesh_disk_used_bytes (.+)", metrics, re.MULTILINE)[1])

    assert list(Path(cluster.nodes[0]["data_directory"]).glob("segments/*.ref"))
    cluster.run_command("channel", "delete", "deleted")
    wait_until(
        lambda: max(map(get_used_bytes, cluster.nodes)) < 1.4 * frame_count * payload_size,
        "the space of one channel",
    )
    cluster.stop()
    cluster.start(cabinet_sizes="1,1,1")
    kept.verify()


@pytest.mark.parametrize("damage", ["empty", "rolled_back", "torn", "bit_flipped"])
def test_replica_with_a_damaged_disk_is_repaired_and_votes_again(cluster, stream, tmp_path, damage):
    broadcaster = stream.start_broadcaster(payload_size=PAYLOAD_SIZE)
    stream.wait_for_progress()
    damaged, healthy, _ = cluster.get_replicas(stream.channel)
    data_directory, backup_directory = Path(damaged["data_directory"]), tmp_path / "backup"
    with cluster.inject_fault("pause", [damaged]):
        shutil.copytree(data_directory, backup_directory)
    stream.wait_for_progress(segment_count=2)
    with cluster.inject_fault("kill", [damaged]):
        damage_disk(damage, data_directory, backup_directory)
    # The viewers have cached these segments, so only the scrubber reads the files.
    expected = cluster.read_segment_files(healthy)
    wait_until(
        lambda: expected.items() <= cluster.read_segment_files(damaged).items(),
        f"{len(expected)} intact segment files at {damaged['id']}",
        timeout_s=120,
    )
    cluster.wait_for_active_replicas(stream.channel)
    with cluster.inject_fault("kill", [healthy]):
        stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()


@pytest.mark.parametrize("disk", [{"full": True}, {"fail_sync": True}, {"iops": 5}], ids=str)
def test_stream_continues_while_one_disk_fails(cluster, stream, disk):
    broadcaster = stream.start_broadcaster(payload_size=PAYLOAD_SIZE)
    stream.wait_for_progress()
    failing, healthy, _ = cluster.get_replicas(stream.channel)
    with cluster.emulate_faults([failing], disk=disk):
        stream.wait_for_progress(segment_count=2)
    with cluster.inject_fault("kill", [healthy]):
        stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()


@pytest.mark.parametrize("disk", [{"full": True}, {"fail_sync": True}], ids=str)
def test_broadcaster_is_refused_and_history_is_served_while_all_disks_fail(cluster, stream, disk):
    stream.start_broadcaster(frame_count=2 * GOP_FRAMES, payload_size=PAYLOAD_SIZE).finish()
    stream.verify()
    with cluster.emulate_faults(cluster.nodes, disk=disk):
        with IngestConnection(cluster.nodes[0]) as connection:
            connection.send_bytes(create_hello(stream.channel, 1))
            error = connection.receive_error()
        assert error["code"] in ("overloaded", "unavailable") and error["retryable"]
        stream.verify()
    stream.start_broadcaster(frame_count=GOP_FRAMES).finish()
    stream.verify()
