"""TLS for broadcasters, stream keys, and the limits of the public listeners."""

import contextlib
import json
import socket
import ssl

from support.ingest import IngestConnection, MessageType, create_hello
from support.waiting import LIVENESS_TIMEOUT_S, wait_until


def connect_socket(node, port_name):
    return socket.create_connection((node["host"], node[port_name]), LIVENESS_TIMEOUT_S)


def connect_tls(cluster, node, port_name, maximum_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile=cluster.directory / "https-ca.pem")
    context.maximum_version = maximum_version
    return context.wrap_socket(connect_socket(node, port_name), server_hostname=node["host"])


def read_until_closed(connection):
    with connection:
        return b"".join(iter(lambda: connection.recv(65536), b""))


def test_publish_uses_tls_only_with_a_verified_node(cluster, tmp_path):
    channel, node = cluster.create_channel("final"), cluster.nodes[0]
    key_path = tmp_path / "key.txt"
    key_path.write_text(f"\ufeff{channel.stream_key}\r\n", encoding="utf-8")
    command = ["publish", "final", "--key-file", key_path, "--frames=10", "--bitrate=100000"]
    command += ["--tls", "--node", f"{node['host']}:{node['ingest_tls_port']}"]
    assert "bad_certificate" in cluster.vmesh.run_command(*command, expected_status=1)
    command += ["--https-ca-file", cluster.directory / "https-ca.pem"]
    assert "10 frames are committed" in cluster.vmesh.run_command(*command)

    for name in ("https.key", "https.pem"):  # They name another node's address.
        content = (cluster.directory / cluster.nodes[1]["id"] / name).read_bytes()
        (cluster.directory / node["id"] / name).write_bytes(content)
    wait_until(lambda: cluster.read_events(node["id"], "https_certificate_reloaded"), "a reload")
    assert "IP address mismatch" in cluster.vmesh.run_command(*command, expected_status=1)


def test_publish_by_default_and_watch_with_tls_verify_nodes_and_log_no_key(unstarted_cluster):
    cluster = unstarted_cluster.start("--node-option", "log_level=debug", cabinet_sizes="1,1,1")
    key = cluster.create_channel("final").stream_key
    publish = ["publish", "final", "--key", key, "--frames=10", "--bitrate=100000"]
    watch = ["watch", "final", "--tls", "--segments=1", "--rendition=720p"]
    # With --address, the commands trust only the system's authorities.
    cluster.vmesh.environment["VMESH_CREDENTIALS"] = str(cluster.directory / "admin-credentials")
    remote = ["--address", "127.77.1.251:9090"]
    for command in (publish, watch):
        error = cluster.vmesh.run_command(*command, *remote, expected_status=1)
        assert "cannot verify the server's certificate" in error
    assert "10 frames are committed" in cluster.run_command(*publish)
    assert ":8443, verified" in cluster.run_command(*watch)
    assert "10 frames are committed" in cluster.vmesh.run_command(*publish, *remote, "--no-tls")

    wrong_key = key[::-1]
    for arguments, code in [
        (["final", "--key", wrong_key], "unauthorized"),
        ([key, "--key", "final"], "unknown_channel"),
    ]:
        assert code in cluster.run_command("publish", *arguments, expected_status=1)
    cluster.stop()
    cluster.check_keys_are_secret(key, wrong_key)


def test_rotated_key_disconnects_the_publisher_and_outlasts_etcd(cluster):
    old = cluster.create_channel("final")

    def open_session(connection, channel, session_id):
        connection.send_bytes(create_hello(channel, session_id))
        while (message := connection.receive_message())[0] == MessageType.KEEPALIVE:
            pass
        return "ready" if message[0] == MessageType.READY else json.loads(message[1])["code"]

    def get_result(node, channel, session_id):
        with IngestConnection(node) as connection:
            return open_session(connection, channel, session_id)

    cluster.vmesh.environment["VMESH_STREAM_KEY"] = old.stream_key
    publisher = cluster.vmesh.start_command(
        "publish", "final", "--bitrate=100000", "--dir", cluster.directory
    )
    cluster.get_role_holder(old, "ingest")
    result = cluster.run_json_command("channel", "rotate-key", "final")
    new = old._replace(stream_key=result["stream_key"])
    assert "unauthorized" in cluster.vmesh.wait_for_command(publisher, expected_status=1)
    for node in cluster.nodes:
        wait_until(lambda: get_result(node, old, 1) == "unauthorized", "a refusal of the old key")
    with contextlib.ExitStack() as stack:
        for process in cluster.processes:
            if process["role"] == "etcd":
                stack.enter_context(cluster.inject_fault("pause", [process]))
        assert get_result(cluster.nodes[0], old, 2) == "unavailable"
        wait_until(lambda: get_result(cluster.nodes[0], new, 3) == "ready", "a new session")


def test_listeners_refuse_oversized_input_and_close_silent_connections(cluster):
    node = cluster.nodes[0]
    silent = {
        name: connect_socket(node, name)
        for name in ("ingest_port", "ingest_tls_port", "rtmp_port", "rtmps_port", "https_port")
    }
    incomplete_request = connect_socket(node, "http_port")
    incomplete_request.sendall(b"GET / HTTP/1.1\r\n")

    long_header = b"GET / HTTP/1.1\r\nX: " + b"x" * 16384
    long_hello = (4098).to_bytes(4) + bytes([MessageType.HELLO])
    long_command = b"\3" + bytes(3072) + b"\3\0\0\0" + (65537).to_bytes(3) + b"\x14" + bytes(132)
    for plain_name, tls_name, request, expected in [
        ("http_port", "https_port", long_header, b"HTTP/1.1 431"),
        ("ingest_port", "ingest_tls_port", long_hello, b"bad_message"),
        ("rtmp_port", "rtmps_port", long_command, b"\3"),
    ]:
        for connection in (connect_socket(node, plain_name), connect_tls(cluster, node, tls_name)):
            connection.sendall(request)
            assert expected in read_until_closed(connection)
    with connect_tls(cluster, node, "rtmps_port", ssl.TLSVersion.TLSv1_2) as connection:
        connection.sendall(b"\3" + bytes(1536))
        assert connection.recv(1) == b"\3"

    assert b"no HELLO within 5 s" in read_until_closed(silent.pop("ingest_port"))
    assert [read_until_closed(connection) for connection in silent.values()] == [b""] * 4
    assert b"HTTP/1.1 408" in read_until_closed(incomplete_request)

    def count_size_refusals():
        return sum("65537" in e["detail"] for e in cluster.read_events(node["id"], "rtmp_refused"))

    wait_until(lambda: count_size_refusals() == 2, "both RTMP refusals in the log")
