"""Generates H.264 clips, publishes them as MediaFrame messages, and decodes saved segments."""

import json
import re
import subprocess
import time
from fractions import Fraction
from typing import NamedTuple

import pytest

from support.cluster import Channel
from support.ingest import IngestConnection, MessageType, create_frame, create_hello, encode_message
from support.viewer import fetch_definitive
from support.waiting import BackgroundTask

TICKS_PER_SECOND = 90_000
BIT_COUNT = 10  # Each picture shows its index as this many vertical stripes.
LADDER = "144p:200000:1000,72p:80000:1000"
RENDITIONS = ("source", "144p", "72p")


def run_program(*arguments, data=None):
    result = subprocess.run(list(map(str, arguments)), input=data, capture_output=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, b""), arguments
    return result.stdout


def probe_media(data):
    """Return the streams by codec_type. Each has its packets, and bytes in `data` fields."""
    result = json.loads(
        run_program(*"ffprobe -v error -of json -show_streams -show_packets -show_data -".split(),
                    data=data)
    )

    def parse_dump(text):
        return bytes.fromhex("".join(line[10:49] for line in text.splitlines()))

    streams = {stream["codec_type"]: stream for stream in result["streams"]}
    for kind, stream in streams.items():
        stream["data"] = parse_dump(stream["extradata"])
        stream["packets"] = [entry for entry in result["packets"] if entry["codec_type"] == kind]
        for packet in stream["packets"]:
            packet["data"] = parse_dump(packet["data"])
            packet["time"] = packet["pts"] * Fraction(stream["time_base"])
    return streams


def generate_clip(path, seconds, size="320x180", fps="30", gop=60, b_frames=3, sample_rate=48000):
    """`size` or `sample_rate` is None to leave that track out."""
    arguments = ["ffmpeg", "-v", "error", "-y"]
    if size:
        stripes = "255*mod(floor(N/pow(2,floor(X/2))),2)"
        graph = f"nullsrc=s={2 * BIT_COUNT}x2:r={fps},geq=lum='{stripes}':cb=128:cr=128"
        arguments += ["-f", "lavfi", "-i", f"{graph},scale={size}:flags=neighbor,setsar=1"]
    if sample_rate:
        arguments += ["-f", "lavfi", "-i", f"sine=r={sample_rate}"]
    options = f"keyint={gop}:scenecut=0:bframes={b_frames}:b-adapt=0"
    arguments += ["-c:v", "libx264", "-x264-params", options, "-c:a", "aac", "-t", seconds]
    run_program(*arguments, "-video_track_timescale", TICKS_PER_SECOND, "-movflags", "faststart",
                "-f", "mp4", path)
    return probe_media(path.read_bytes())


def encode_protobuf(*values):
    """Serialize a protobuf message whose field N + 1 is values[N]. A list is a repeated field."""

    def encode_varint(number):
        number %= 2**64
        if number < 128:
            return bytes([number])
        return bytes([number % 128 + 128]) + encode_varint(number // 128)

    data = b""
    for number, field in enumerate(values, 1):
        for value in field if isinstance(field, list) else [field]:
            if isinstance(value, bytes):
                data += encode_varint(8 * number + 2) + encode_varint(len(value)) + value
            elif value is not None:
                data += encode_varint(8 * number) + encode_varint(value)
    return data


class Frame(NamedTuple):
    time_s: float
    payload: bytes


def create_frames(clip, start_s=0):
    video, audio = clip.get("video"), clip.get("audio")
    rate = int(audio["sample_rate"]) if audio else 0
    config = encode_protobuf(
        video and encode_protobuf(video["data"], video["width"], video["height"]),
        audio and encode_protobuf(audio["data"], rate, audio["channels"]),
    )
    audio_packets = [
        (packet["time"], encode_protobuf(packet["data"], packet["pts"] + start_s * rate, 1024))
        for packet in (audio["packets"] if audio else [])
    ]
    if not video:
        return [
            Frame(start_s + time_s, encode_protobuf(config, None, packet))
            for time_s, packet in audio_packets
        ]
    frames = []
    duration = round(TICKS_PER_SECOND / Fraction(video["r_frame_rate"]))
    for packet in video["packets"]:
        time_s, keyframe = packet["dts"] / TICKS_PER_SECOND, "K" in packet["flags"]
        due = []
        while audio_packets and (audio_packets[0][0] <= time_s or packet is video["packets"][-1]):
            due.append(audio_packets.pop(0)[1])
        dts = packet["dts"] + start_s * TICKS_PER_SECOND
        body = encode_protobuf(packet["data"], dts, packet["pts"] - packet["dts"], keyframe)
        payload = encode_protobuf(config if keyframe else None, body, due, duration)
        frames.append(Frame(start_s + time_s, payload))
    return frames


def create_video_channel(cluster, name="final", ladder=LADDER, options=()):
    result = cluster.run_json_command(
        "channel", "create", name, "--codec", "h264", "--ladder", ladder, *options
    )
    return parse_credentials(result)


def parse_credentials(result):
    return Channel(result["channel"], *(result[field] for field in Channel._fields[1:]))


class Publisher(BackgroundTask):
    """Publishes one session over one connection, at `speed` times real time."""

    def __init__(self, channel, node, frames, speed=1, session_id=1):
        super().__init__()
        self.channel, self.node, self.frames = channel, node, frames
        self.speed, self.session_id = speed, session_id
        self.sent_count = 0

    def run(self):
        with IngestConnection(self.node) as connection:
            connection.send_bytes(create_hello(self.channel, self.session_id, codec="h264"))
            connection.receive_until(MessageType.READY)
            self.start_time = time.monotonic()
            for index, frame in enumerate(self.frames):
                time.sleep(max(0, self.start_time + frame.time_s / self.speed - time.monotonic()))
                connection.send_bytes(create_frame(index, frame.payload))
                self.sent_count = index + 1
            connection.send_bytes(encode_message(MessageType.END))
            connection.receive_until(MessageType.END)


def fetch_body(node, path):
    response = fetch_definitive(node, path)
    assert response.status == 200, (path, response.body)
    return response.body


class Segment(NamedTuple):
    sequence: int
    duration_s: float
    discontinuity_sequence: int
    date: str
    map_name: str
    initialization: bytes
    body: bytes


def fetch_playlist(node, path, last_sequence):
    """Wait until rendition `path` lists `last_sequence`, and return the listed segments."""
    for sequence in range(last_sequence + 1):
        text = fetch_body(node, f"{path}/playlist.m3u8?_HLS_msn={sequence}").decode()
    tags, segments = {}, []
    discontinuity = int(re.search(r"DISCONTINUITY-SEQUENCE:(\d+)", text)[1])
    for line in text.splitlines():
        discontinuity += line == "#EXT-X-DISCONTINUITY"
        if line.startswith("#"):
            tags.update([line.partition(":")[::2]])
            continue
        map_name = tags["#EXT-X-MAP"].split('"')[1]
        segments.append(
            Segment(int(line.removesuffix(".m4s")), float(tags.pop("#EXTINF").rstrip(",")),
                    discontinuity, tags.pop("#EXT-X-PROGRAM-DATE-TIME"), map_name,
                    fetch_body(node, f"{path}/{map_name}"), fetch_body(node, f"{path}/{line}"))
        )
    return segments


def join_segments(segments):
    assert len({segment.map_name for segment in segments}) == 1
    return segments[0].initialization + b"".join(segment.body for segment in segments)


def decode_pictures(data, video_filter):
    return run_program(*"ffmpeg -v error -i - -an -fps_mode passthrough -vf".split(), video_filter,
                       *"-pix_fmt gray -f rawvideo -".split(), data=data)


def decode_sound(data, track=0):
    """Return the 16-bit samples of an audio track's first channel."""
    command = f"ffmpeg -v error -i - -map a:{track} -af pan=mono|c0=c0 -f s16le -"
    return run_program(*command.split(), data=data)


def decode_indexes(data, crop="iw"):
    """Return the index that each picture shows in its central `crop` columns."""
    pixels = decode_pictures(data, f"crop={crop}:ih,scale={BIT_COUNT}:1:flags=area")
    return [
        sum((pixel > 128) << bit for bit, pixel in enumerate(pixels[start : start + BIT_COUNT]))
        for start in range(0, len(pixels), BIT_COUNT)
    ]


def check_content(clip, segments, picture_count=None):
    """Each picture and audio packet is present once, at its time relative to the first picture.

    With `picture_count`, only that many pictures of `clip` were published.
    """

    def describe(streams):
        video_times = sorted(packet["time"] for packet in streams["video"]["packets"])
        audio = streams["audio"]["packets"]
        return (
            [time - video_times[0] for time in video_times],
            [packet["data"] for packet in audio],
            [float(packet["time"] - video_times[0]) for packet in audio],
        )

    data = join_segments(segments)
    actual, expected = describe(probe_media(data)), describe(clip)
    if picture_count:
        # Audio accompanies the decoding times, which precede the pictures by a few frames.
        audio_count = len(actual[1])
        assert expected[2][audio_count] == pytest.approx(expected[0][picture_count], abs=0.3)
        expected = expected[0][:picture_count], expected[1][:audio_count], expected[2][:audio_count]
    assert decode_indexes(data) == list(range(len(expected[0])))
    assert actual[:2] == expected[:2]
    assert actual[2] == pytest.approx(expected[2], abs=1e-4)
