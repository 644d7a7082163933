"""An implementation of the synthetic codec that shares no code with the product."""

import hashlib
import io
from typing import NamedTuple


class State(NamedTuple):
    chain: bytes
    rate_debt: int

    def serialize(self):
        return self.chain + self.rate_debt.to_bytes(8, signed=True)


def get_initial_state(channel, rendition):
    return State(hashlib.sha256(f"{channel}/{rendition}".encode()).digest(), 0)


class Segment:
    """The fields of a segment body. `frames` holds (salt, data) pairs."""

    def __init__(self, body):
        stream = io.BytesIO(body)

        def read_integer(size, signed=False):
            return int.from_bytes(stream.read(size), signed=signed)

        assert stream.read(4) == b"VSG1", f"segment starts with {body[:4]!r}"
        self.sequence, self.session_id, self.first_frame_index = (read_integer(8) for _ in range(3))
        frame_count = read_integer(4)
        assert 0 < frame_count < len(body), f"frame_count={frame_count}"
        self.initial_state = State(stream.read(32), read_integer(8, signed=True))
        self.frames = [(read_integer(8), stream.read(read_integer(4))) for _ in range(frame_count)]
        self.final_state = State(stream.read(32), read_integer(8, signed=True))

    @property
    def salts(self):
        return [salt for salt, _ in self.frames]


class Encoder:
    """Encodes one rendition. A `bitrate_bps` of 0 selects the source rendition."""

    def __init__(self, channel, rendition, bitrate_bps, fps):
        self.state = get_initial_state(channel, rendition)
        self.frame_budget = bitrate_bps // (8 * fps)

    def encode_segment(self, sequence, session_id, first_frame_index, payloads, salts):
        body = bytearray(b"VSG1")
        for value in (sequence, session_id, first_frame_index):
            body += value.to_bytes(8)
        body += len(payloads).to_bytes(4) + self.state.serialize()
        for index, (payload, salt) in enumerate(zip(payloads, salts), first_frame_index):
            data = self._encode_frame(session_id, index, salt, payload, index == first_frame_index)
            body += salt.to_bytes(8) + len(data).to_bytes(4) + data
        return bytes(body + self.state.serialize())

    def _encode_frame(self, session_id, index, salt, payload, is_keyframe):
        digest = hashlib.sha256(self.state.chain)
        for value in (session_id, index, salt):
            digest.update(value.to_bytes(8))
        digest.update(hashlib.sha256(payload).digest())
        chain, debt = digest.digest(), self.state.rate_debt
        if self.frame_budget:
            percentage = (75 + chain[0] % 51) * (4 if is_keyframe else 1)
            size = max(self.frame_budget * percentage // 100 - debt // 8, 16)
            payload = hashlib.shake_128(chain).digest(size)
            debt += size - self.frame_budget
        self.state = State(chain, debt)
        return payload
