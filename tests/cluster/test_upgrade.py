"""Data that release 0.2.0 stored. generate_upgrade_fixture.py describes how it was written."""

import hashlib
import json
import shutil
import subprocess
import tarfile
from pathlib import Path

from support.cluster import BITRATES, Channel
from support.codec import Segment
from support.etcd import call_etcd
from support.ingest import GOP_FRAMES, IngestConnection, MessageType, create_frame, create_hello
from support.ingest import encode_message
from support.video import Publisher, check_content, create_frames, fetch_body, fetch_playlist
from support.video import generate_clip
from support.waiting import wait_until

FIXTURE = Path(__file__).parent / "release_0_2_0"
EXPECTED = json.loads((FIXTURE / "expected.json").read_text())
OPEN_SEQUENCE = 10**9 + 3  # The segment of channel "final" that was in progress.


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


def restore_etcd_records(cluster):
    """Write each record at its original revision, so that this is the store that the nodes know."""
    members = [process for process in cluster.processes if process["role"] == "etcd"]
    children = [subprocess.Popen(member["argv"], stderr=subprocess.DEVNULL) for member in members]
    try:
        revision = int(call_etcd(cluster, "kv/range", key="AA==")["header"]["revision"])
        records = json.loads((FIXTURE / "etcd.json").read_text())
        for record in sorted(records, key=lambda record: int(record["mod_revision"])):
            while revision < int(record["mod_revision"]):
                result = call_etcd(cluster, "kv/put", key=record["key"], value=record["value"])
                revision = int(result["header"]["revision"])
    finally:
        for child in children:
            child.kill()
            child.wait()


def start_on_released_data(cluster):
    # Creates the settings and credentials.
    cluster.start("--node-option", "retention=900s", cabinet_sizes="1,1,1").stop()
    for process in cluster.processes:
        shutil.rmtree(process["data_directory"])
    with tarfile.open(FIXTURE / "nodes.tar.xz") as archive:
        archive.extractall(cluster.directory)
    restore_etcd_records(cluster)
    return cluster.start(cabinet_sizes="1,1,1")


def check_session_resumes(cluster):
    """The acknowledged frames of the open session continue the renditions' states."""
    node, channel = cluster.nodes[0], Channel("final", EXPECTED["stream_keys"]["final"])
    cluster.wait_for_active_replicas(channel)
    frame_count = GOP_FRAMES + len(EXPECTED["unsaved_frames"])
    with IngestConnection(node) as connection:
        connection.send_bytes(create_hello(channel, EXPECTED["session_id"], 100))
        assert int.from_bytes(connection.receive_until(MessageType.READY)) == frame_count
        connection.send_bytes(create_frame(frame_count, b"new") + encode_message(MessageType.END))
        connection.receive_until(MessageType.END)
    for rendition in BITRATES:
        fetch_body(node, f"final/{rendition}/playlist.m3u8?_HLS_msn={OPEN_SEQUENCE}")
        previous, segment = (
            Segment(fetch_body(node, f"final/{rendition}/{sequence}.seg"))
            for sequence in (OPEN_SEQUENCE - 1, OPEN_SEQUENCE)
        )
        assert segment.initial_state == previous.final_state
        assert segment.first_frame_index + len(segment.frames) == frame_count + 1
        if rendition == "source":
            digests = [compute_digest(data) for _, data in segment.frames]
            assert digests == [*EXPECTED["unsaved_frames"], compute_digest(b"new")]


def get_retentions(cluster):
    channels = cluster.run_json_command("channel", "list")["channels"]
    return {entry["channel"]: entry["retention_s"] for entry in channels}


def test_cluster_continues_on_the_data_of_release_0_2_0(unstarted_cluster, tmp_path):
    clip = generate_clip(tmp_path / "clip.mp4", 2, size="160x90", sample_rate=8000)
    cluster = start_on_released_data(unstarted_cluster)
    check_session_resumes(cluster)

    for node in cluster.nodes:
        actual = {path: compute_digest(fetch_body(node, path)) for path in EXPECTED["digests"]}
        assert actual == EXPECTED["digests"]
        for event in ("wal_corrupt", "directory_file_corrupt", "segment_file_unreadable"):
            assert cluster.read_events(node["id"], event) == []
    wait_until(
        lambda: get_retentions(cluster) == {"final": 900, "idle": 900, "video": 900},
        "the released channels, with the retention that the nodes' settings have",
    )
    with IngestConnection(node) as connection:
        connection.send_bytes(create_hello(Channel("final", EXPECTED["revoked_key"]), 1))
        assert connection.receive_error()["code"] == "unauthorized"

    video = Channel("video", EXPECTED["stream_keys"]["video"])
    cluster.wait_for_active_replicas(video)
    Publisher(video, node, create_frames(clip), speed=4, session_id=2).run()
    for rendition in ("source", "72p"):
        segments = fetch_playlist(node, f"video/{rendition}", 2)
        assert [segment.discontinuity_sequence for segment in segments] == [0, 0, 1]
        check_content(clip, segments[2:])
    cluster.create_channel("deleted")
    assert cluster.show_channel("deleted")["renditions"]["source"]["next_sequence"] == 10**9
