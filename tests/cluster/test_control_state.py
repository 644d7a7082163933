"""Restarts and restores of a local cluster, and data directories that a process must refuse."""

import ctypes
import json
import shutil
import struct
from pathlib import Path

import pytest
from support.waiting import wait_until


@pytest.fixture(autouse=True)
def require_release_build(vmesh):
    if "VMESH_SANITIZE:STRING=\n" not in (vmesh.path.parent / "CMakeCache.txt").read_text():
        pytest.skip("needs a build without sanitizers")


def list_channel_names(cluster):
    return [entry["channel"] for entry in cluster.run_json_command("channel", "list")["channels"]]


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def test_restore_keeps_the_etcd_of_a_stopped_cluster(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    cluster.run_command("cluster", "backup", "--out", tmp_path / "backup.json")
    cluster.create_channel("final")
    cluster.stop()
    cluster.run_command("cluster", "restore", "--from", tmp_path / "backup.json")
    assert not list(cluster.directory.glob("*/lost-etcd"))
    assert list_channel_names(cluster) == ["final"]


def test_restore_replaces_the_etcd_members_of_removed_cabinets(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1,1,1")
    cluster.create_channel("final")
    cluster.run_command("credentials", "revoke", "former", "--unregistered")
    cluster.run_command("cluster", "backup", "--out", tmp_path / "backup.json")
    cluster.stop()
    manifest_path = cluster.directory / "cluster.json"
    manifest = json.loads(manifest_path.read_text())
    manifest["processes"] = [entry for entry in manifest["processes"] if entry["cabinet"] > "c2"]
    manifest_path.write_text(json.dumps(manifest))
    cluster.run_command("cluster", "restore", "--from", tmp_path / "backup.json")
    member_ids = [process["id"] for process in cluster.processes if process["role"] == "etcd"]
    assert member_ids == ["c3-etcd", "c4-etcd", "c5-etcd"]
    assert list_channel_names(cluster) == ["final"]


def test_cluster_restarts_with_revoked_and_removed_processes(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="2,2,1,1")
    controller = cluster.get_process("c1-controller")
    request = json.dumps({"nodes": ["c1-n2"], "lifecycle": "removing"})
    assert cluster.fetch_admin(controller, "/v1/lifecycle", "POST", request).status == 200
    wait_until(lambda: len(cluster.run_json_command("cluster", "status")["nodes"]) == 5, "removal")
    for process_id in ("c2-n2", "c4-controller"):
        cluster.run_command("credentials", "revoke", process_id)
    cluster.stop()
    cluster.run_command("cluster", "up", "--timeout", "30s")


@pytest.mark.parametrize(
    "process_id, is_earlier_release", [("c1-n1", False), ("c1-controller", False), ("c1-n1", True)]
)
def test_process_refuses_the_data_of_another_cluster(
    unstarted_cluster, tmp_path, process_id, is_earlier_release
):
    subnet = "127.78" if is_earlier_release else "127.77"
    cluster = unstarted_cluster.start("--subnet", subnet, cabinet_sizes="1,1,1")
    process = cluster.get_process(process_id)
    cluster.stop()
    shutil.move(process["data_directory"], tmp_path / "foreign")
    if is_earlier_release:
        (tmp_path / "foreign/authorities").unlink()
    shutil.rmtree(cluster.directory)
    cluster.start(cabinet_sizes="1,1,1").stop()
    shutil.rmtree(process["data_directory"])
    shutil.move(tmp_path / "foreign", process["data_directory"])
    expected_files = read_files(process["data_directory"])
    error = cluster.vmesh.run_command(*process["argv"][1:], expected_status=1)
    assert "foreign_data_directory" in error
    assert read_files(process["data_directory"]) == expected_files


def test_node_changes_no_file_before_it_refuses_a_later_format(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    cluster.stop()
    node = cluster.nodes[0]
    data_directory = Path(node["data_directory"])
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    header = b"VMESHDIR" + struct.pack("<II", 9, 0)
    checksum = compute_checksum(header, ctypes.c_size_t(len(header)))
    (data_directory / "directory").write_bytes(header + struct.pack("<Q", checksum))
    (data_directory / "segments").mkdir(exist_ok=True)
    (data_directory / "segments/0000000000000001-1-0.seg.tmp").write_bytes(b"interrupted")
    expected_files = read_files(data_directory)
    assert "unsupported_format" in cluster.vmesh.run_command(*node["argv"][1:], expected_status=1)
    assert read_files(data_directory) == expected_files
