"""Broadcasters that speak the native ingest protocol."""

import contextlib
import enum
import itertools
import json
import random
import select
import socket
import time

from support.waiting import LIVENESS_TIMEOUT_S, BackgroundTask, wait_until

FPS = 15
GOP_FRAMES = 2 * FPS
SILENCE_TIMEOUT_S = 0.6
READY_TIMEOUT_S = 2


class MessageType(enum.IntEnum):
    HELLO = 1
    READY = 2
    FRAME = 3
    ACK = 4
    END = 5
    ERROR = 6
    KEEPALIVE = 7


def encode_message(message_type, body=b""):
    return (1 + len(body)).to_bytes(4) + bytes([message_type]) + body


def create_hello(channel, session_id, attempt=0, /, **overrides):
    fields = dict(version=1, channel=channel.name, stream_key=channel.stream_key)
    fields.update(session_id=session_id, attempt=attempt, fps=FPS, gop_frames=GOP_FRAMES)
    return encode_message(MessageType.HELLO, json.dumps(fields | overrides).encode())


def create_frame(frame_index, payload):
    return encode_message(MessageType.FRAME, frame_index.to_bytes(8) + payload)


class IngestConnection(contextlib.AbstractContextManager):
    """One TCP connection. Transport failures raise OSError."""

    def __init__(self, node, timeout_s=LIVENESS_TIMEOUT_S):
        self.socket = socket.create_connection((node["host"], node["ingest_port"]), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)

    def __exit__(self, *_):
        self.socket.close()

    def send_bytes(self, data):
        self.socket.sendall(data)

    def is_readable(self, timeout_s):
        return bool(select.select([self.socket], [], [], timeout_s)[0])

    def receive_message(self):
        message = self._receive_bytes(int.from_bytes(self._receive_bytes(4)))
        return MessageType(message[0]), message[1:]

    def receive_until(self, expected_type):
        """Skip KEEPALIVE and ACK, and return the body of the next message."""
        deadline = time.monotonic() + LIVENESS_TIMEOUT_S
        while (message := self.receive_message())[0] != expected_type:
            assert message[0] in (MessageType.KEEPALIVE, MessageType.ACK), message
            assert time.monotonic() < deadline, f"no {expected_type.name} message"
        return message[1]

    def receive_error(self):
        return json.loads(self.receive_until(MessageType.ERROR))

    def _receive_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionResetError("the node closed the connection")
            data += part
        return data


class Broadcaster(BackgroundTask):
    """Publishes one session in real time, and resumes it at the next of `nodes` after a failure.

    Each transmission of a frame has a new payload, so the use of a superseded one is detected.
    """

    def __init__(self, channel, nodes, frame_count=None, sends_end=True, payload_size=1000):
        super().__init__()
        self.channel, self.nodes = channel, nodes
        self.frame_count, self.sends_end = frame_count, sends_end
        self.session_id = random.randrange(1, 2**53)
        self.payloads = []
        self.acknowledged_count = 0
        self.error = None  # The non-retryable ERROR that ended the session.
        self._payload_size = payload_size
        self._sent_count = 0
        self._start_time = time.monotonic()

    def wait_for_acknowledgements(self, additional_count):
        target_count = self.acknowledged_count + additional_count
        wait_until(
            lambda: self.raise_if_failed() or self.error or self.acknowledged_count >= target_count,
            f"acknowledgement of {target_count} frames",
        )
        assert self.error is None

    def finish(self):
        """End the session in the middle of the next GOP, unless it has a frame_count."""
        if self.frame_count is None:
            self.frame_count = (self._sent_count // GOP_FRAMES + 1) * GOP_FRAMES + GOP_FRAMES // 3
        self.join()
        assert self.error is None
        assert self.acknowledged_count == self.frame_count

    def run(self):
        for attempt, node in enumerate(itertools.cycle(self.nodes)):
            with contextlib.suppress(OSError), IngestConnection(node, SILENCE_TIMEOUT_S) as link:
                link.send_bytes(create_hello(self.channel, self.session_id, attempt))
                return self._run_attempt(link)
            if self.stop_event.wait(0.02):
                return

    def _run_attempt(self, connection):
        hello_time = message_time = time.monotonic()
        is_sending = is_ready = False
        while not self.stop_event.is_set():
            if connection.is_readable(0.005):
                message_type, body = connection.receive_message()
                message_time = time.monotonic()
                if self._handle_message(message_type, body):
                    return
                if message_type == MessageType.READY:
                    del self.payloads[self.acknowledged_count :]
                    is_sending = is_ready = True
            elif time.monotonic() - message_time > SILENCE_TIMEOUT_S:
                raise TimeoutError("the node is silent")
            if not is_ready and time.monotonic() - hello_time > READY_TIMEOUT_S:
                raise TimeoutError("no READY")
            if is_sending:
                is_sending = self._send_due_message(connection)

    def _send_due_message(self, connection):
        """Return False after the last message."""
        index = len(self.payloads)
        if index == self.frame_count:
            if self.sends_end:
                connection.send_bytes(encode_message(MessageType.END))
            return False
        if time.monotonic() >= self._start_time + index / FPS:
            self.payloads.append(random.randbytes(self._payload_size))
            self._sent_count = max(self._sent_count, index + 1)
            connection.send_bytes(create_frame(index, self.payloads[index]))
        return True

    def _handle_message(self, message_type, body):
        """Return True if the session is over."""
        if message_type in (MessageType.READY, MessageType.ACK):
            count = int.from_bytes(body)
            assert self.acknowledged_count <= count <= len(self.payloads), message_type
            self.acknowledged_count = count
            return count == self.frame_count and not self.sends_end
        if message_type == MessageType.KEEPALIVE:
            return False
        if message_type == MessageType.ERROR:
            error = json.loads(body)
            if error["retryable"]:
                raise ConnectionAbortedError(error)
            if self.frame_count is None or error.get("next_frame_index") != self.frame_count:
                self.error = error
                return True
        assert len(self.payloads) == self.frame_count, f"early {message_type.name}"
        self.acknowledged_count = self.frame_count
        return True
