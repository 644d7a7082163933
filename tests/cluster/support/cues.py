"""Writes SCTE-35 and ID3 into MPEG-TS, and reads cues and metadata from a rendition."""

import re
import struct
import subprocess
import time
from typing import NamedTuple

from support.encoders import format_url
from support.video import TICKS_PER_SECOND, fetch_body, run_program
from support.waiting import BackgroundTask

PACKET_SIZE = 188
MAP_PID, VIDEO_PID, CUE_PID, ID3_PID = 0x1000, 0x100, 0x1F4, 0x1F5
WRAP_PERIOD = 2**33


def seal_section(table_id, flags, body):
    section = struct.pack(">BH", table_id, flags | len(body) + 4) + body
    crc = 0xFFFFFFFF
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return section + crc.to_bytes(4)


def create_splice_section(command_type, command, descriptors=b"", adjustment=0):
    header = adjustment.to_bytes(6) + (0xFFF000 | len(command)).to_bytes(4) + bytes([command_type])
    return seal_section(0xFC, 0x3000, header + command + len(descriptors).to_bytes(2) + descriptors)


def encode_time(ticks):
    """A splice_time, or a break_duration with auto_return."""
    return (0xFE << 32 | ticks % WRAP_PERIOD).to_bytes(5)


def create_splice_insert(event_id, pts, duration_s, adjustment=0):
    times = encode_time(pts - adjustment) + encode_time(round(duration_s * TICKS_PER_SECOND))
    command = event_id.to_bytes(4) + b"\x7f\xef" + times + bytes(4)
    return create_splice_section(5, command, adjustment=adjustment)


def create_time_signal(event_id, pts, segmentation_type, upid=b""):
    body = b"CUEI" + event_id.to_bytes(4) + b"\x7f\xbf\x09" + bytes([len(upid)]) + upid
    body += bytes([segmentation_type, 0, 0])
    return create_splice_section(6, encode_time(pts), bytes([2, len(body)]) + body)


def create_text_tag(description, text):
    """Requires fewer than 116 bytes."""
    content = f"\3{description}\0{text}".encode()
    frame = b"TXXX" + len(content).to_bytes(4) + bytes(2) + content
    return b"ID3\4\0\0" + len(frame).to_bytes(4) + frame


class TransportStream:
    """A clip as MPEG-TS, with a stream for SCTE-35 and one for ID3."""

    def __init__(self, clip_path, start_s=0):
        data = run_program("ffmpeg", "-v", "error", "-i", clip_path, "-c", "copy",
                           "-output_ts_offset", start_s, "-f", "mpegts", "-")
        self.pictures = [b""]  # The packets up to each next picture, in decoding order.
        self.counters = {}
        timestamps = []
        for start in range(0, len(data), PACKET_SIZE):
            packet = data[start : start + PACKET_SIZE]
            pid, starts_unit = int.from_bytes(packet[1:3]) & 0x1FFF, packet[1] & 0x40
            payload = packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]
            if pid == MAP_PID:
                packet = self._extend_program_map(payload[1:])
            if pid == VIDEO_PID and starts_unit:
                bits = int.from_bytes(payload[9:14])
                timestamps.append((bits >> 33 & 7) << 30 | (bits >> 17 & 0x7FFF) << 15
                                  | bits >> 1 & 0x7FFF)
                self.pictures += [b""] if len(timestamps) > 1 else []
            self.pictures[-1] += packet
        self.first_pts = timestamps[0]

    def _extend_program_map(self, section):
        body = section[3 : (int.from_bytes(section[1:3]) & 0xFFF) - 1]
        descriptor = b"\x26\x0d\xff\xffID3 \xffID3 \0\x0f"
        body += struct.pack(">BHH", 0x86, 0xE000 | CUE_PID, 0xF000)
        body += struct.pack(">BHH", 0x15, 0xE000 | ID3_PID, 0xF000 | len(descriptor)) + descriptor
        return self._packetize(MAP_PID, b"\0" + seal_section(2, 0xB000, body))

    def _packetize(self, pid, unit):
        packets = b""
        for start in range(0, len(unit), 184):
            counter = self.counters[pid] = (self.counters.get(pid, -1) + 1) % 16
            packets += struct.pack(">BHB", 0x47, pid | (0 if start else 0x4000), 0x10 | counter)
            packets += unit[start : start + 184].ljust(184, b"\xff")
        return packets

    def get_pts(self, time_s):
        return (self.first_pts + round(time_s * TICKS_PER_SECOND)) % WRAP_PERIOD

    def add_section(self, index, section):
        """Insert `section` after picture `index`. Calls must be in the stream's order."""
        self.pictures[index] += self._packetize(CUE_PID, b"\0" + section)

    def add_tag(self, index, pts, tag):
        bits = 0x2100010001 | (pts >> 30) << 33 | (pts >> 15 & 0x7FFF) << 17 | (pts & 0x7FFF) << 1
        header = b"\0\0\1\xbd" + (8 + len(tag)).to_bytes(2) + b"\x84\x80\x05" + bits.to_bytes(5)
        self.pictures[index] += self._packetize(ID3_PID, header + tag)


class SrtSender(BackgroundTask):
    """Sends a TransportStream in real time."""

    def __init__(self, vmesh, channel, stream, fps):
        super().__init__()
        self.vmesh, self.channel, self.stream, self.fps = vmesh, channel, stream, fps
        self.children = []

    def connect(self, node, role=None):
        """Send the rest of the stream to `node` too."""
        command = "ffmpeg -v quiet -probesize 32 -f data -raw_packet_size 1316 -i pipe:0 -map 0"
        command += " -c copy -flush_packets 1 -f data"
        url = format_url("srt", node, self.channel, role=role)
        child = subprocess.Popen([*command.split(), url], stdin=subprocess.PIPE, bufsize=0)
        self.children.append(child)
        self.vmesh.children.append(child)
        return self

    def run(self):
        start_time = time.monotonic()
        for index, packets in enumerate(self.stream.pictures):
            time.sleep(max(0, start_time + index / self.fps - time.monotonic()))
            for child in list(self.children):
                try:
                    child.stdin.write(packets)
                except BrokenPipeError:
                    self.children.remove(child)  # The test has stopped its node.
        for child in self.children:
            child.stdin.close()


class TaggedSegment(NamedTuple):
    name: str
    start_s: float
    tags: list  # Its EXT-X-DATERANGE and EXT-X-CUE lines.


def parse_tagged_segments(text):
    segments, tags, time_s, duration_s = [], [], 0, 0
    for line in text.splitlines():
        if line.startswith(("#EXT-X-DATERANGE:", "#EXT-X-CUE-")):
            tags.append(line)
        elif line.startswith("#EXTINF:"):
            duration_s = float(line[8:-1])
        elif not line.startswith("#"):
            segments.append(TaggedSegment(line, round(time_s, 2), tags))
            tags, time_s = [], time_s + duration_s
    return segments


def list_events(data):
    """Return the time in seconds and the ID3 tag of each emsg box of a segment."""
    events = []
    while data:
        size, kind = struct.unpack(">I4s", data[:8])
        if kind == b"emsg":
            version, timescale, ticks = struct.unpack(">B3xIQ", data[8:24])
            scheme, value, tag = data[32:size].split(b"\0", 2)
            assert (version, scheme, value) == (1, b"https://aomedia.org/emsg/ID3", b"")
            events.append((ticks / timescale, tag))
        data = data[size:]
    return events


def read_broadcast(node, renditions):
    """Return the segments of the ended broadcast of "final", and the events of each by its index.

    Every rendition must have the same.
    """
    results = []
    for rendition in renditions:
        text = fetch_body(node, f"final/{rendition}/playlist.m3u8?rewind=1").decode()
        assert text.endswith("#EXT-X-ENDLIST\n")
        segments = parse_tagged_segments(text)
        events = [
            (index, *event)
            for index, segment in enumerate(segments)
            for event in list_events(fetch_body(node, f"final/{rendition}/{segment.name}"))
        ]
        results.append((segments, events))
    assert results == [results[0]] * len(results)
    return results[0]


def find_tags(segments, pattern):
    """Return the start time of the segment of each tag that matches `pattern`."""
    return [entry.start_s for entry in segments for tag in entry.tags if re.search(pattern, tag)]
