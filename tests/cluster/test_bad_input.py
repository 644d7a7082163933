"""Each kind of bad input gets an error, while a live stream on the same nodes stays intact."""

import json
import socket

import pytest

from support.ingest import IngestConnection, MessageType, create_frame, create_hello, encode_message
from support.viewer import fetch_definitive

MAX_PAYLOAD_SIZE = 4 << 20


@pytest.fixture(autouse=True)
def live_stream(stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    yield stream
    broadcaster.finish()
    stream.verify()


def assert_refused(connection, data, expected_code):
    connection.send_bytes(data)
    error = connection.receive_error()
    assert (error["code"], error["retryable"]) == (expected_code, False), data[:200]
    assert error["message"]
    with pytest.raises(ConnectionError):
        connection.receive_message()


def test_bad_first_message_is_refused(live_stream):
    channel = live_stream.channel
    cases = [
        (create_hello(channel, 1, stream_key="wrong"), "unauthorized"),
        (create_hello(channel, 1, channel="absent"), "unknown_channel"),
        (create_hello(channel, 1, version=2), "bad_message"),
        (create_hello(channel, 1, gop_frames=7), "bad_message"),
        (create_hello(channel, 1, fps=0, gop_frames=0), "bad_message"),
        (create_hello(channel, 1, session_id="one"), "bad_message"),
        (encode_message(MessageType.HELLO, b"{\xff"), "bad_message"),
        (create_frame(0, b"before HELLO"), "bad_message"),
        (encode_message(99), "bad_message"),
        (bytes(5), "bad_message"),
        (b"\xff\xff\xff\xff\x01", "bad_message"),
    ]
    for data, expected_code in cases:
        with IngestConnection(live_stream.nodes[0]) as connection:
            assert_refused(connection, data, expected_code)


def test_bad_frame_is_refused(cluster, live_stream):
    channel = cluster.create_channel("other")
    cases = [
        create_frame(5, b"skips indexes"),
        encode_message(MessageType.FRAME, b"short"),
        (1 + 8 + MAX_PAYLOAD_SIZE + 1).to_bytes(4) + bytes([MessageType.FRAME]),
        encode_message(MessageType.ACK, bytes(8)),
    ]
    for session_id, data in enumerate(cases, 1):
        with IngestConnection(live_stream.nodes[0]) as connection:
            connection.send_bytes(create_hello(channel, session_id))
            assert connection.receive_until(MessageType.READY) == bytes(8)
            assert_refused(connection, data, "bad_message")


def test_bad_viewer_request_is_refused(live_stream):
    node = live_stream.nodes[0]
    for path, expected_statuses in [
        ("absent/index.m3u8", [404]),
        ("final/4k/playlist.m3u8", [404]),
        ("final/720p/99999.seg", [404]),
        ("final/720p/playlist.m3u8?_HLS_msn=soon", [400]),
        ("final/720p/99999999999999999999999.seg", [400, 404]),
        ("Final!/index.m3u8", [400, 404]),
    ]:
        response = fetch_definitive(node, path)
        assert response.status in expected_statuses, path
        assert json.loads(response.body)["message"]
    for request in [b"not HTTP\r\n\r\n", b"GET / HTTP/1.1\r\nPadding: " + b"x" * 40_000]:
        with socket.create_connection((node["host"], node["http_port"]), 30) as connection:
            connection.sendall(request)
            assert connection.recv(10) == b"HTTP/1.1 4"


def test_bad_channel_request_is_refused(cluster):
    controller = cluster.get_process("c1-controller")
    for body, expected_text in [
        ("{", "JSON"),
        ('{"channel": "Bad Name"}', "Bad Name"),
        ('{"channel": "other", "ladder": [{"name": "720p", "bitrate_bps": -1}]}', "bitrate_bps"),
    ]:
        response = cluster.fetch_admin(controller, "/v1/channels", "POST", body)
        assert response.status == 400, body
        assert expected_text in json.loads(response.body)["message"]
    assert "final" in cluster.run_command("channel", "create", "final", expected_status=1)
    channels = cluster.run_json_command("channel", "list")["channels"]
    assert [channel["channel"] for channel in channels] == ["final"]
