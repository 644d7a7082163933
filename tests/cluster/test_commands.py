"""The vmesh command, as an operator uses it."""

import json
import re
import shutil
import signal
import subprocess

import pytest

from support.cluster import LADDER
from support.viewer import fetch_url
from support.waiting import wait_until


@pytest.mark.parametrize(
    "arguments, expected_status, expected_text",
    [
        ("cluster up --cabinets 2", 2, "--cabinets"),
        ("cluster up --cabinet-sizes 1,0,1", 1, "a cabinet has 0 nodes"),
        ("cluster up --subnet 10.1", 1, "subnet=10.1"),
        ("cluster up --node-option cores", 1, "expected key=value"),
        ("cluster up --node-option http_port=1", 1, "key=http_port"),
        ("cluster up --node-option lease_duration=soon", 1, "lease_duration"),
        ("cluster down", 1, "no_cluster"),
        ("channel list", 1, "no_cluster"),
        ("channel create Final", 2, "bad_name"),
        ("channel create final --ladder 720p:fast:1", 1, 'bitrate_bps="fast"'),
        ("publish final --key k --duration 5", 2, "--duration"),
        ("publish final --key k --bitrate 9000000000", 1, "bitrate=9000000000"),
        ("fault heal --for 1s", 1, "--for"),
    ],
)
def test_bad_arguments_name_the_cause_and_leave_nothing(
    unstarted_cluster, arguments, expected_status, expected_text
):
    error = unstarted_cluster.run_command(*arguments.split(), expected_status=expected_status)
    assert expected_text in error
    assert not unstarted_cluster.directory.exists()
    assert list_listening_sockets() == ""


@pytest.mark.parametrize(
    "options, expected_code", [(["--subnet", "10.1"], "bad_option"), ([], "directory_in_use")]
)
def test_refused_up_keeps_an_existing_https_authority(unstarted_cluster, options, expected_code):
    key_path = unstarted_cluster.directory / "https-ca.key"
    unstarted_cluster.directory.mkdir()
    key_path.write_text("existing key")
    error = unstarted_cluster.run_command("cluster", "up", *options, expected_status=1)
    assert expected_code in error
    assert key_path.read_text() == "existing key"


def list_listening_sockets():
    return subprocess.check_output(["ss", "-Hltn"], text=True)


def test_failed_commands_leave_the_cluster_running(vmesh, cluster, tmp_path):
    cluster.create_channel("final")
    for arguments, expected_code in [
        ("cluster up --cabinets 4", "cluster_mismatch"),
        ("channel show absent", "unknown_channel"),
        ("channel delete absent", "unknown_channel"),
        ("publish final --key wrong", "unauthorized"),
        ("watch absent", "unknown_channel"),
        ("fault kill --node c9-n9", "unknown_process"),
        ("fault kill", "bad_option"),
    ]:
        assert expected_code in cluster.run_command(*arguments.split(), expected_status=1)
    remote = ["--address=127.77.1.1:9090", "--credentials", cluster.directory / "admin-credentials"]
    error = vmesh.run_command("cluster", "status", *remote, expected_status=1)
    assert "expected the admin_port of a controller" in error
    other = tmp_path / "other"
    assert "--subnet" in vmesh.run_command("cluster", "up", "--dir", other, expected_status=1)
    other.mkdir()
    shutil.copy(cluster.directory / "cluster.json", other)
    error = vmesh.run_command("cluster", "down", "--dir", other, expected_status=1)
    assert "cluster_moved" in error


def test_up_starts_only_the_stopped_processes(cluster):
    old_pids = {process["id"]: process["pid"] for process in cluster.processes}
    cluster.run_command("fault", "kill", "--cabinet", "c2")
    cluster.run_command("cluster", "up")
    restarted = {item["id"] for item in cluster.processes if item["pid"] != old_pids[item["id"]]}
    assert restarted == {"c2-etcd", "c2-controller", "c2-n1"}


def test_down_stops_paused_and_hand_started_processes_and_ignores_stale_pids(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,2,1")
    cluster.run_command("fault", "kill", "--cabinet", "c1")
    cluster.run_command("fault", "pause", "--cabinet", "c2")
    hand_started = [subprocess.Popen(item["argv"]) for item in cluster.get_cabinet("c1-n1")]
    wait_until(lambda: "stopped" not in cluster.get_process_states().values(), "the restart")
    assert cluster.get_process_states()["c2-n2"] == "paused"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        manifest = json.loads((cluster.directory / "cluster.json").read_text())
        manifest["processes"][-1]["pid"] = unrelated.pid
        (cluster.directory / "cluster.json").write_text(json.dumps(manifest))
        assert cluster.run_json_command("cluster", "down") == {"stopped_count": 10}
        assert unrelated.poll() is None
    assert all(process.poll() is not None for process in hand_started)
    assert list_listening_sockets() == ""
    assert (cluster.directory / "c1-etcd/data/member").is_dir()


def test_remote_commands_work_while_the_first_address_is_silent(vmesh, cluster):
    options = ["--json", "--credentials", cluster.directory / "admin-credentials"]
    remote = [*options, "--address", "127.77.6.251:9090,127.77.5.251:9090"]

    def list_failed_nodes():
        status = json.loads(vmesh.run_command("cluster", "status", *remote))
        return [node["id"] for node in status["nodes"] if not node["up"]]

    with cluster.inject_fault("pause", cluster.get_cabinet("c6-n1")):
        wait_until(lambda: list_failed_nodes() == ["c6-n1"], "detection of the failure of c6-n1")
        vmesh.run_command("channel", "create", "final", "--ladder", LADDER, *remote)
        for addresses in (remote, [*options, "--address", "127.77.6.1:9090,127.77.1.1:9090"]):
            state = json.loads(vmesh.run_command("channel", "show", "final", *addresses))
            assert len(state["replicas"]) == 3


def test_publish_and_watch_survive_a_partition_of_the_ingest_cabinet(vmesh, cluster):
    channel = cluster.create_channel("final")
    common = ["final", "--dir", cluster.directory, "--json"]
    publisher = vmesh.start_command(
        "publish", *common, "--key", channel.stream_key, "--bitrate", 200_000
    )
    viewer = vmesh.start_command("watch", *common, "--segments", 5)
    assert json.loads(viewer.stdout.readline())["event"] == "segment"
    cluster.run_command("fault", "partition", "--role=ingest", "--channel=final", "--for=4s")
    summary = json.loads(vmesh.wait_for_command(viewer).splitlines()[-1])
    assert summary["verified_count"] == 15
    publisher.send_signal(signal.SIGINT)
    summary = json.loads(vmesh.wait_for_command(publisher).splitlines()[-1])
    assert summary["attempt_count"] >= 2
    assert summary["acknowledged_count"] >= 300


@pytest.fixture
def demo_directory(vmesh, tmp_path):
    """The demo's temporary directory. It must be empty afterwards, with nothing running."""
    directory = tmp_path / "demo"
    directory.mkdir()
    vmesh.environment["TMPDIR"] = str(directory)
    yield directory
    vmesh.stop_commands()
    assert list(directory.iterdir()) == []
    assert list_listening_sockets() == ""


@pytest.mark.exclusive
def test_demo_shows_a_takeover_and_verifies_every_segment(vmesh, demo_directory):
    output = vmesh.run_command("demo")
    assert "720p   TAKEN OVER by" in output
    assert not re.search(r"\(epoch 0\)|TAKEN OVER by \S+ \(epoch 1\)", output)
    assert "PASS: 660 frames acknowledged, 44 segments verified" in output


def test_demo_cleans_up_when_interrupted_during_the_partition(vmesh, demo_directory):
    demo = vmesh.start_command("demo")
    assert any("Cutting off" in line for line in demo.stdout)
    demo.send_signal(signal.SIGINT)
    assert "interrupted" in vmesh.wait_for_command(demo, expected_status=1)


def test_video_demo_prints_a_player_url_and_publishes_until_interrupted(vmesh, demo_directory):
    demo = vmesh.start_command("demo", "--video")
    player_url = next(line for line in demo.stdout if line.startswith("Player:")).split()[1]
    assert b"<video" in fetch_url(player_url).body
    segment_url = player_url.replace("/play/", "/live/") + "/source/0.m4s"
    wait_until(lambda: fetch_url(segment_url).status == 200, "the first segment")
    demo.send_signal(signal.SIGINT)
    vmesh.wait_for_command(demo)


def test_cluster_runs_in_a_directory_with_special_characters(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.directory = cluster.directory.with_name("a,b=c#d?e%zz:f'\"\\$é\n[g]")
    cluster.start(cabinet_sizes="1,1,1").create_channel("final")
    assert set(cluster.get_process_states().values()) == {"running"}


def test_help_shows_no_default_of_a_boolean_and_names_each_revocable_role(vmesh):
    assert "--suspended [true|false] " in vmesh.run_command("channel", "create", "--help")
    text = vmesh.run_command("credentials", "revoke", "--help")
    assert all(role in text for role in ("node", "controller", "etcd", "backend", "recorder"))
