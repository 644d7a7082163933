"""Backups, a restored or lost etcd, and repeated admin requests."""

import contextlib
import hashlib
import json
import shutil

import pytest
from support.ingest import IngestConnection, MessageType, create_hello
from support.waiting import wait_until


def list_processes(cluster, *roles):
    return [process for process in cluster.processes if process["role"] in roles]


@contextlib.contextmanager
def kill_processes(cluster, processes):
    with contextlib.ExitStack() as stack:
        for process in processes:
            stack.enter_context(cluster.inject_fault("kill", [process]))
        yield


def get_hello_result(node, channel):
    with IngestConnection(node) as connection:
        connection.send_bytes(create_hello(channel, 1))
        while (message := connection.receive_message())[0] == MessageType.KEEPALIVE:
            pass
        return "ready" if message[0] == MessageType.READY else json.loads(message[1])["code"]


def get_generation(cluster, name):
    channels = cluster.run_json_command("channel", "list")["channels"]
    return {channel["channel"]: channel["generation"] for channel in channels}[name]


def rotate_key(cluster, channel, *options):
    result = cluster.run_json_command("channel", "rotate-key", channel.name, *options)
    return channel._replace(stream_key=result["stream_key"])


def check_only_last_key_works(cluster, channels):
    for node in cluster.nodes:
        for old in channels[:-1]:
            wait_until(lambda: get_hello_result(node, old) == "unauthorized", "a refusal")
    wait_until(lambda: get_hello_result(cluster.nodes[0], channels[-1]) == "ready", "a session")


@pytest.mark.parametrize("fault", ["old_copy", "empty", "empty_with_lost_cabinet"])
def test_rolled_back_etcd_reuses_no_url_and_revives_no_key(cluster, create_stream, tmp_path, fault):
    members = list_processes(cluster, "etcd")
    keys = [cluster.create_channel("rotated")]
    if fault == "old_copy":
        with kill_processes(cluster, members):
            for member in members:
                shutil.copytree(member["data_directory"], tmp_path / member["id"])
    keys.append(rotate_key(cluster, keys[0]))
    stream = create_stream("added")
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()

    with contextlib.ExitStack() as stack:
        if fault == "empty_with_lost_cabinet":
            stack.enter_context(cluster.inject_fault("partition", cluster.get_cabinet("c6-n1")))
        controllers = [] if fault == "empty" else list_processes(cluster, "controller")
        with kill_processes(cluster, controllers + members):
            for member in members:
                shutil.rmtree(member["data_directory"])
                if fault == "old_copy":
                    shutil.move(tmp_path / member["id"], member["data_directory"])
        wait_until(lambda: "error" not in cluster.run_json_command("cluster", "status"), "a status")
        error = cluster.run_command("channel", "create", "added", expected_status=1)
        assert "channel_exists" in error
        keys.append(rotate_key(cluster, keys[0]))
    check_only_last_key_works(cluster, keys)
    broadcaster.finish()
    stream.verify()
    stream.stop()
    cluster.run_command("channel", "delete", "added")
    cluster.create_channel("added")
    assert get_generation(cluster, "added") == 1


def test_restore_replaces_etcd_without_quorum_while_a_channel_is_live(cluster, stream, tmp_path):
    keys = [cluster.create_channel("rotated")]
    cluster.create_channel("deleted")
    broadcaster = stream.start_broadcaster()
    backup = tmp_path / "backup.json"
    remote = ["--address=127.77.1.251:9090,127.77.2.251:9090"]
    remote += ["--credentials", cluster.directory / "admin-credentials"]
    cluster.vmesh.run_command("cluster", "backup", "--out", backup, *remote)
    keys.append(rotate_key(cluster, keys[0]))
    cluster.run_command("channel", "delete", "deleted")
    for member in list_processes(cluster, "etcd")[:2]:
        cluster.run_command("fault", "kill", "--node", member["id"])
        shutil.rmtree(member["data_directory"])

    expected = {"restored_nodes": [], "restored_channels": []}
    assert cluster.run_json_command("cluster", "restore", "--from", backup) == expected
    output = cluster.vmesh.run_command("cluster", "restore", "--from", backup, "--json", *remote)
    assert json.loads(output) == expected
    channels = cluster.run_json_command("channel", "list")["channels"]
    assert [channel["channel"] for channel in channels] == ["final", "rotated"]
    check_only_last_key_works(cluster, keys)
    broadcaster.finish()
    stream.verify()


def test_backup_gives_its_keys_and_revocations_to_a_cluster_that_lost_every_disk(cluster, tmp_path):
    channel = cluster.create_channel("final")
    backup, damaged = tmp_path / "backup.json", tmp_path / "damaged.json"
    cluster.run_command("credentials", "revoke", "bob", "--unregistered")
    cluster.run_command("cluster", "backup", "--out", backup)
    text = backup.read_text()
    assert channel.stream_key not in text and backup.stat().st_mode & 0o077 == 0
    assert "does not exist" in cluster.run_command(
        "cluster", "restore", "--from", damaged, expected_status=1
    )
    for content, expected in [
        (text[:-20], "truncated"),
        ("[" * 100_000 + "]" * 100_000, "not a file of"),
        (text.replace('"format_version":1', '"format_version":2'), "format_version=2"),
        (text.replace("final", "other"), "sha256"),
    ]:
        damaged.write_text(content)
        error = cluster.run_command("cluster", "restore", "--from", damaged, expected_status=1)
        assert "bad_backup" in error and expected in error

    cluster.stop()
    for process in cluster.processes:
        shutil.rmtree(process["data_directory"])
    cluster.start()
    result = cluster.run_json_command("cluster", "restore", "--from", backup)
    assert result["restored_channels"] == ["final"]
    for controller in list_processes(cluster, "controller"):
        revocations = json.loads(cluster.fetch_admin(controller, "/v1/revocations").body)
        assert revocations == {"revoked_ids": ["bob"]}
    cluster.run_command("channel", "recover", "final")
    check_only_last_key_works(cluster, [channel])
    assert get_generation(cluster, "final") == 1


def test_repeated_creation_and_rotation_return_the_same_key(cluster):
    option = "--idempotency-key=3f9c1b7e5a2d4c68"
    with cluster.inject_fault("pause", cluster.get_cabinet("c1-n1")):
        created = cluster.run_json_command("channel", "create", "final", option)
    assert cluster.run_json_command("channel", "create", "final", option) == created
    assert "channel_exists" in cluster.run_command("channel", "create", "final", expected_status=1)
    rotated = cluster.run_json_command("channel", "rotate-key", "final", option)
    assert cluster.run_json_command("channel", "rotate-key", "final", option) == rotated
    assert rotated["stream_key"] != created["stream_key"]
    cluster.check_keys_are_secret(created["stream_key"], rotated["stream_key"], option[-16:])


def write_backup(path, state):
    text = json.dumps(state, sort_keys=True, separators=(",", ":"))
    digest = hashlib.sha256(text.encode()).hexdigest()
    header = {"format": "vmesh-backup", "format_version": 1, "sha256": digest}
    path.write_text(json.dumps({**header, "state": state}))


def test_refused_backup_adds_no_node_channel_or_revocation(unstarted_cluster, tmp_path):
    cluster, path = unstarted_cluster.start(cabinet_sizes="1,1,1"), tmp_path / "backup.json"
    cluster.create_channel("final")

    def read_state():
        cluster.run_command("cluster", "backup", "--out", path)
        return json.loads(path.read_text())["state"]

    def list_entries():
        state = read_state()
        names = [channel["name"] for channel in state["channels"]]
        return [node["id"] for node in state["nodes"]] + names + state["revoked_ids"]

    state, entries = read_state(), list_entries()
    state["nodes"].append({**state["nodes"][0], "id": "c9-n1", "cabinet": "c9"})
    state["revoked_ids"].append("bob")
    other = {**state["channels"][0], "name": "other", "id": "3"}
    foreign_state = {**state, "channels": [other], "authorities": ["0" * 64]}
    invalid_state = {**state, "channels": [{**other, "renditions": []}]}
    for refused_state, code in [(invalid_state, "bad_backup"), (foreign_state, "foreign_backup")]:
        write_backup(path, refused_state)
        assert code in cluster.run_command("cluster", "restore", "--from", path, expected_status=1)
        assert list_entries() == entries

    write_backup(path, foreign_state)
    cluster.run_command("cluster", "restore", "--from", path, "--allow-foreign")
    assert set(list_entries()) == {*entries, "c9-n1", "other", "bob"}
    write_backup(path, {**state, "channels": []})  # The cluster's own, before its first channel.
    cluster.run_command("cluster", "restore", "--from", path)
