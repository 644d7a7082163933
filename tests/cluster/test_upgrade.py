"""Data that the releases stored. The generate_*_fixture.py files describe how it was written."""

import hashlib
import json
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest
from support.api import Api
from support.cluster import BITRATES, Channel
from support.codec import Segment
from support.etcd import call_etcd
from support.ingest import GOP_FRAMES, IngestConnection, MessageType, create_frame, create_hello
from support.ingest import Broadcaster, encode_message
from support.video import Publisher, check_content, create_frames, fetch_body, fetch_playlist
from support.video import generate_clip
from support.waiting import wait_until

RELEASE_0_2_0 = Path(__file__).parent / "release_0_2_0"
RELEASE_0_3_0 = Path(__file__).parent / "release_0_3_0"
RELEASE_0_4_0 = Path(__file__).parent / "release_0_4_0"
with_recovery_fixture = pytest.mark.parametrize(
    "fixture", [RELEASE_0_3_0, RELEASE_0_4_0], ids=lambda path: path.name
)
OPEN_SEQUENCE = 10**9 + 3  # The segment of channel "final" that was in progress.
REPAIRED_FIELD = re.compile(r"^/\w+/version$|/(membership|candidates)(/|$)")


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


def read_expected(fixture):
    return json.loads((fixture / "expected.json").read_text())


def restore_etcd_records(cluster, fixture):
    """Write each record at its original revision, so that this is the store that the nodes know."""
    members = [process for process in cluster.processes if process["role"] == "etcd"]
    children = [subprocess.Popen(member["argv"], stderr=subprocess.DEVNULL) for member in members]
    try:
        revision = int(call_etcd(cluster, "kv/range", key="AA==")["header"]["revision"])
        records = json.loads((fixture / "etcd.json").read_text())
        for record in sorted(records, key=lambda record: int(record["mod_revision"])):
            while revision < int(record["mod_revision"]):
                result = call_etcd(cluster, "kv/put", key=record["key"], value=record["value"])
                revision = int(result["header"]["revision"])
    finally:
        for child in children:
            child.kill()
            child.wait()


def start_on_released_data(cluster, fixture):
    # Creates the settings and credentials.
    cluster.start("--node-option", "retention=900s", cabinet_sizes="1,1,1").stop()
    for process in cluster.processes:
        shutil.rmtree(process["data_directory"])
    with tarfile.open(fixture / "nodes.tar.xz") as archive:
        archive.extractall(cluster.directory)
    for path in cluster.directory.glob("*/data/authorities"):
        path.unlink()  # The documented step for a new authority.
    restore_etcd_records(cluster, fixture)
    return cluster.start(cabinet_sizes="1,1,1")


def check_session_resumes(cluster, expected):
    """The acknowledged frames of the open session continue the renditions' states."""
    node, channel = cluster.nodes[0], Channel("final", expected["stream_keys"]["final"])
    cluster.wait_for_active_replicas(channel)
    frame_count = GOP_FRAMES + len(expected["unsaved_frames"])
    with IngestConnection(node) as connection:
        connection.send_bytes(create_hello(channel, expected["session_id"], 100))
        assert int.from_bytes(connection.receive_until(MessageType.READY)) == frame_count
        connection.send_bytes(create_frame(frame_count, b"new") + encode_message(MessageType.END))
        connection.receive_until(MessageType.END)
    for base_name in BITRATES:
        rendition = base_name + expected.get("rendition_suffix", "")
        fetch_body(node, f"final/{rendition}/playlist.m3u8?_HLS_msn={OPEN_SEQUENCE}")
        previous, segment = (
            Segment(fetch_body(node, f"final/{rendition}/{sequence}.seg"))
            for sequence in (OPEN_SEQUENCE - 1, OPEN_SEQUENCE)
        )
        assert segment.initial_state == previous.final_state
        assert segment.first_frame_index + len(segment.frames) == frame_count + 1
        if base_name == "source":
            digests = [compute_digest(data) for _, data in segment.frames]
            assert digests == [*expected["unsaved_frames"], compute_digest(b"new")]


def get_retentions(cluster):
    channels = cluster.run_json_command("channel", "list")["channels"]
    return {entry["channel"]: entry["retention_s"] for entry in channels}


def check_cluster_continues(cluster, fixture, expected_retentions, clip_path):
    clip = generate_clip(clip_path, 2, size="160x90", sample_rate=8000)
    expected = read_expected(fixture)
    start_on_released_data(cluster, fixture)
    check_session_resumes(cluster, expected)

    for node in cluster.nodes:
        actual = {path: compute_digest(fetch_body(node, path)) for path in expected["digests"]}
        assert actual == expected["digests"]
        for event in ("wal_corrupt", "directory_file_corrupt", "segment_file_unreadable"):
            assert cluster.read_events(node["id"], event) == []
    wait_until(
        lambda: get_retentions(cluster) == expected_retentions,
        f"the released channels, with the retentions {expected_retentions}",
    )
    with IngestConnection(node) as connection:
        connection.send_bytes(create_hello(Channel("final", expected["revoked_key"]), 1))
        assert connection.receive_error()["code"] == "unauthorized"

    video = Channel("video", expected["stream_keys"]["video"])
    cluster.wait_for_active_replicas(video)
    Publisher(video, node, create_frames(clip), speed=4, session_id=2).run()
    for rendition in ("source", "72p"):
        segments = fetch_playlist(node, f"video/{rendition}", 2)
        assert [segment.discontinuity_sequence for segment in segments] == [0, 0, 1]
        check_content(clip, segments[2:])
    if (fixture / "backup.json").exists():  # Release 0.2.0 has no backups.
        check_control_state(cluster, fixture)
    cluster.create_channel("deleted")
    assert cluster.show_channel("deleted")["renditions"]["source"]["next_sequence"] == 10**9
    api = Api(cluster)
    assert api.call("GET", "/v1/cluster")["protocol_level"] == 1
    wait_until(lambda: set(api.get_process_levels().values()) == {2}, "the new registrations")
    assert cluster.run_json_command("cluster", "finalize-upgrade") == {"protocol_level": 2}


def test_cluster_continues_on_the_data_of_release_0_2_0(unstarted_cluster, tmp_path):
    retentions = dict.fromkeys(("final", "idle", "video"), 900)  # From the nodes' settings.
    check_cluster_continues(unstarted_cluster, RELEASE_0_2_0, retentions, tmp_path / "clip.mp4")


def list_lost_fields(expected, actual, path=""):
    """Return the paths of the values of `expected` that `actual` lacks, or has changed."""
    if isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        expected, actual = dict(enumerate(expected)), dict(enumerate(actual))
    if not (isinstance(expected, dict) and isinstance(actual, dict)):
        return [] if expected == actual else [path]
    return [
        lost_path
        for key, value in expected.items()
        for lost_path in list_lost_fields(value, actual.get(key), f"{path}/{key}")
    ]


def read_channel_records(backup_path):
    configs = json.loads(backup_path.read_text())["state"]["channels"]
    return {config["name"]: config for config in configs}


def check_control_state(cluster, fixture):
    """Each channel and each tombstone has every field of the release's backup, except those that
    a repair changes. Each revocation holds."""
    backup_path = cluster.directory / "backup.json"
    cluster.run_command("cluster", "backup", "--out", backup_path)
    records = read_channel_records(fixture / "backup.json")
    assert len(records) == 7
    lost_paths = list_lost_fields(records, read_channel_records(backup_path))
    assert [path for path in lost_paths if not REPAIRED_FIELD.search(path)] == []
    expected = {"revoked_ids": read_expected(fixture)["revoked_ids"]}
    for node in cluster.nodes:
        wait_until(
            lambda: json.loads(cluster.fetch_admin(node, "/v1/revocations").body) == expected,
            f"the revocations at {node['id']}",
        )


@with_recovery_fixture
def test_cluster_continues_on_the_data_of_a_release(unstarted_cluster, tmp_path, fixture):
    cluster, stream_keys = unstarted_cluster, read_expected(fixture)["stream_keys"]
    retentions = dict.fromkeys([*stream_keys, "idle"], 600)
    check_cluster_continues(cluster, fixture, retentions, tmp_path / "clip.mp4")
    for node in cluster.nodes:
        assert b"#EXT-X-ENDLIST" in fetch_body(node, "ended/source/playlist.m3u8")
    suffix = read_expected(fixture).get("rendition_suffix", "")
    next_paths = {"merged": "source.2/4.seg", "recovered": f"source{suffix}/1000000002.seg"}
    for name, path in next_paths.items():
        Broadcaster(Channel(name, stream_keys[name]), cluster.nodes, GOP_FRAMES).start().finish()
        rendition, sequence = path.removesuffix(".seg").split("/")
        fetch_body(node, f"{name}/{rendition}/playlist.m3u8?_HLS_msn={sequence}")
        assert len(Segment(fetch_body(node, f"{name}/{path}")).frames) == GOP_FRAMES


@with_recovery_fixture
def test_new_cluster_restores_a_backup_of_a_release(unstarted_cluster, fixture):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    cluster.run_command("cluster", "restore", "--from", fixture / "backup.json")
    check_control_state(cluster, fixture)


def test_up_adds_the_revocation_list_of_etcd_to_an_earlier_directory(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    cluster.stop()
    manifest_path = cluster.directory / "cluster.json"
    manifest = json.loads(manifest_path.read_text())
    for process in manifest["processes"]:
        process["argv"] = [text for text in process["argv"] if "-crl-file=" not in text]
    manifest_path.write_text(json.dumps(manifest))
    for path in cluster.directory.glob("*/controller.toml"):
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if "etcd_crl_file" not in line))
        path.with_name("etcd.crl").unlink()

    cluster.start(cabinet_sizes="1,1,1")
    crl_path = cluster.directory.resolve() / "c2-controller/etcd.crl"
    member = next(process for process in cluster.processes if process["id"] == "c2-etcd")
    argv = Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")
    assert {f"--client-crl-file={crl_path}", f"--peer-crl-file={crl_path}"} <= set(argv)
    cluster.run_command("credentials", "revoke", "c1-controller")
    serial = hashlib.sha256(b"c1-controller").digest()[:16]
    wait_until(lambda: serial in crl_path.read_bytes(), "the serial number of c1-controller")
