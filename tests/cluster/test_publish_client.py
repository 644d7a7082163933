"""`vmesh publish` against a scripted node, and the SRT gateway's admission."""

import json
import select
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.ingest import MessageType
from support.video import fetch_playlist, generate_clip, run_program


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        yield server


def start_publish(vmesh, listener, *options):
    address = "{}:{}".format(*listener.getsockname())
    command = [vmesh.path, "publish", "final", "--key=key", "--node", address, *options]
    vmesh.children.append(subprocess.Popen(command, stdin=subprocess.PIPE))
    return vmesh.children[-1]


class ScriptedConnection:
    """The node's side of the next connection. The constructor reads its HELLO."""

    def __init__(self, listener):
        self.socket = listener.accept()[0]
        self.hello = json.loads(self.receive_message()[1])

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.socket.close()

    def receive_message(self):
        while not self.is_readable_within(0.1):
            self.send_message(MessageType.KEEPALIVE)
        size, kind = struct.unpack(">IB", self.socket.recv(5, socket.MSG_WAITALL))
        return kind, self.socket.recv(size - 1, socket.MSG_WAITALL)

    def send_message(self, kind, body=b""):
        self.socket.sendall(struct.pack(">IB", len(body) + 1, kind) + body)

    def is_readable_within(self, timeout_s):
        return bool(select.select([self.socket], [], [], timeout_s)[0])

    def accept_session(self):
        """Return the indexes of the session's frames."""
        self.send_message(MessageType.READY, bytes(8))
        indexes = []
        while (message := self.receive_message())[0] == MessageType.FRAME:
            indexes.append(int.from_bytes(message[1][:8]))
        self.send_message(MessageType.END)
        return indexes


def test_publish_raises_its_timeout_for_a_distant_node(vmesh, listener):
    child = start_publish(vmesh, listener, "--frames=2")
    for _ in range(8):
        with ScriptedConnection(listener) as connection:
            if not connection.is_readable_within(0.9):  # The client has not closed it.
                assert connection.accept_session() == [0, 1]
                break
    assert child.wait(10) == 0


def test_publish_continues_a_session_that_has_timed_out(vmesh, listener):
    child = start_publish(vmesh, listener, "--frames=5")
    with ScriptedConnection(listener) as first:
        first.send_message(MessageType.READY, bytes(8))
        for _ in range(3):
            first.receive_message()
        error = {"code": "session_closed", "retryable": False, "next_frame_index": 2}
        first.send_message(MessageType.ERROR, json.dumps(error).encode())
        with ScriptedConnection(listener) as second:
            assert second.hello["previous_session_id"] == first.hello["session_id"]
            assert second.accept_session() == [0, 1, 2]
    assert child.wait(10) == 0


def test_publish_reads_its_pipe_while_no_node_answers(vmesh, listener):
    source = "testsrc2=s=320x180:d=1,noise=alls=100:allf=t"
    data = run_program(*"ffmpeg -v error -f lavfi -i".split(), source,
                       *"-c:v libx264 -preset ultrafast -qp 1 -f mpegts -".split())
    assert len(data) > 1 << 20
    child = start_publish(vmesh, listener, "--input=-")
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(child.stdin.write, 4 * data).result(20)
        finally:
            child.kill()


def test_publish_ends_soon_after_its_duration_although_its_pipe_is_ahead(vmesh, listener):
    data = run_program(*"ffmpeg -v error -f lavfi -i color=s=64x64:d=20:r=25".split(),
                       *"-c:v libx264 -preset ultrafast -f flv -".split())
    child = start_publish(vmesh, listener, "--input=-", "--duration=1s")
    child.stdin.write(data)
    child.stdin.flush()
    with ScriptedConnection(listener) as connection:
        assert 0 < len(connection.accept_session()) <= 4 * 25


def test_srt_survives_an_outage_of_more_than_8192_packets(cluster, channel, clip_path,
                                                          start_ffmpeg):
    if "VMESH_SANITIZE:STRING=\n" not in (cluster.vmesh.path.parent / "CMakeCache.txt").read_text():
        pytest.skip("needs a build without sanitizers")
    generate_clip(clip_path, 10)
    replicas = cluster.get_replicas(channel)
    node = next(node for node in cluster.nodes if node not in replicas)
    child = start_ffmpeg("srt", node, channel, "-muxrate", "40M")
    fetch_playlist(replicas[0], "final/source", 0)
    with cluster.inject_fault("partition", [node]):
        time.sleep(3)
    cluster.vmesh.wait_for_command(child)


def test_srt_caller_with_a_key_and_a_passphrase_replaces_nothing(cluster, channel, clip_path,
                                                                 start_ffmpeg):
    generate_clip(clip_path, 4)
    start_ffmpeg("rtmp", cluster.nodes[0], channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    caller = start_ffmpeg("srt", cluster.nodes[1], channel._replace(srt_stream_id=""),
                          query=f"passphrase={channel.srt_passphrase}&")
    cluster.vmesh.wait_for_command(caller, expected_status=1)
    time.sleep(1)
    assert cluster.show_channel("final")["ingest"] == cluster.nodes[0]["id"]
