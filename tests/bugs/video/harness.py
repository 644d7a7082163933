"""Shared code: a local cluster, numbered clips, RTMP and SRT senders, and an fMP4 reader.

Each picture carries its frame number as 16 blocks, and their complement below. The audio is a
sweep, so each AAC packet is unique and identifies its input time.
"""

import contextlib
import dataclasses
import importlib.machinery
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import types
import urllib.error
import urllib.request

import numpy

WIDTH, HEIGHT = 320, 180
LADDER = "180p:500000,90p:200000"
RENDITIONS = ("source", "180p", "90p")
HOST = "127.77.1.1"
X264 = "-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 60 -sc_threshold 0".split()
AAC = "-c:a aac -b:a 96k".split()
TS_PACKET_SIZE = 188


def run_command(arguments, **options):
    result = subprocess.run([str(value) for value in arguments], capture_output=True, **options)
    if result.returncode != 0:
        raise RuntimeError(
            f"{arguments[:3]} exited with status={result.returncode}: {result.stderr[-600:]}"
        )
    return result.stdout


class Cluster:
    def __init__(self, build_directory, directory):
        self.program = os.path.join(os.path.abspath(build_directory), "vmesh")
        self.directory = directory
        self.mesh_directory = os.path.join(directory, "mesh")

    def run_vmesh(self, *arguments):
        return run_command([self.program, *arguments, "--dir", self.mesh_directory], timeout=120)

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def create_channel(self, name, *options, ladder=LADDER):
        output = self.run_vmesh(
            "channel", "create", name, "--codec", "h264", "--ladder", ladder, "--json", *options
        )
        time.sleep(1.5)
        return json.loads(output)["stream_key"]

    def show_channel(self, name):
        return json.loads(self.run_vmesh("channel", "show", name, "--json"))


def kill_workers(cluster, signal_number=signal.SIGKILL):
    with open(os.path.join(cluster.mesh_directory, "cluster.json")) as file:
        node_pids = [
            str(process["pid"])
            for process in json.load(file)["processes"]
            if process["role"] == "node"
        ]
    children = subprocess.run(
        ["ps", "-o", "pid=,args=", "--ppid", ",".join(node_pids)], capture_output=True, text=True
    ).stdout
    for line in children.splitlines():
        if "transcode" in line:
            os.kill(int(line.split()[0]), signal_number)


def run_test(check, cabinet_count=4):
    """Call check(cluster, is_control) in a new network namespace. It returns (holds, summary)."""
    if os.environ.get("VMESH_TEST_NAMESPACE") != "1":
        os.environ["VMESH_TEST_NAMESPACE"] = "1"
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvp("unshare", ["unshare", flags, sys.executable, "-B", *sys.argv])
    paths = [value for value in sys.argv[1:] if not value.startswith("--")]
    directory = tempfile.mkdtemp(prefix="vmesh-video-", dir="/dev/shm")
    cluster = None
    try:
        cluster = Cluster(paths[0], directory)
        run_command(["ip", "link", "set", "lo", "up"])
        cluster.run_vmesh("cluster", "up", "--cabinets", cabinet_count, "--nodes-per-cabinet", 1)
        holds, summary = check(cluster, "--control" in sys.argv)
        status = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        status, summary = 2, f"setup failed: {error!r}"
    finally:
        with contextlib.suppress(Exception):
            cluster.run_vmesh("cluster", "down")
        shutil.rmtree(directory, ignore_errors=True)
    print(summary)
    sys.exit(status)


# Input.


def draw_picture(number):
    rows, columns = numpy.mgrid[0:HEIGHT, 0:WIDTH]
    picture = (128 + 60 * numpy.sin((columns + 3 * number) / 13) * numpy.cos(rows / 9)).astype(
        numpy.uint8
    )
    for bit in range(16):
        value = 220 if number >> bit & 1 else 35
        picture[0:45, bit * 20 : bit * 20 + 20] = value
        picture[45:90, bit * 20 : bit * 20 + 20] = 255 - value
    return picture


def create_clip(
    path,
    seconds,
    options=(),
    fps=30,
    first_number=0,
    audio_seconds=None,
    sample_rate=48000,
    video_options=X264,
    audio_options=AAC,
):
    """Encode numbered pictures and a sweep. audio_seconds=0 omits the audio."""
    audio_seconds = seconds if audio_seconds is None else audio_seconds
    pictures = b"".join(
        draw_picture(first_number + index).tobytes() for index in range(round(seconds * fps))
    )
    sweep = (
        f"aevalsrc=0.4*sin(2*PI*({300 + first_number * 0.713}*t+11.3*t*t))"
        f":s={sample_rate}:d={audio_seconds}"
    )
    audio_input = ["-f", "lavfi", "-i", sweep] if audio_seconds else []
    run_command(
        [
            "ffmpeg",
            "-v",
            "error",
            "-y",
            "-f",
            "rawvideo",
            "-pix_fmt",
            "gray",
            "-s",
            f"{WIDTH}x{HEIGHT}",
            "-r",
            fps,
            "-i",
            "-",
            *audio_input,
            *video_options,
            *(audio_options if audio_seconds else []),
            *options,
            path,
        ],
        input=pictures,
    )
    return path


@dataclasses.dataclass
class Tag:
    type: int  # 8 is audio, and 9 is video.
    timestamp_ms: int
    body: bytes
    send_time: float = 0.0


def read_flv_tags(path):
    data, offset, tags = open(path, "rb").read(), 13, []
    while offset + 11 <= len(data):
        size = int.from_bytes(data[offset + 1 : offset + 4], "big")
        timestamp = int.from_bytes(
            data[offset + 7 : offset + 8] + data[offset + 4 : offset + 7], "big"
        )
        if data[offset] in (8, 9):
            tags.append(
                Tag(
                    data[offset],
                    timestamp,
                    data[offset + 11 : offset + 11 + size],
                    timestamp / 1000,
                )
            )
        offset += size + 15
    return tags


def encode_amf(value):
    if value is None:
        return b"\x05"
    if isinstance(value, str):
        return b"\x02" + struct.pack(">H", len(value)) + value.encode()
    if isinstance(value, dict):
        return (
            b"\x03"
            + b"".join(encode_amf(key)[1:] + encode_amf(item) for key, item in value.items())
            + b"\0\0\x09"
        )
    return b"\0" + struct.pack(">d", value)


def publish_rtmp(channel, key, tags, host=HOST):
    """Send each tag at its send_time. Return the node's error description, or None."""
    connection = socket.create_connection((host, 1935), timeout=30)
    received = bytearray()

    def send_message(message_type, timestamp, body, stream_id=1):
        timestamp %= 1 << 32
        extension = struct.pack(">I", timestamp) if timestamp >= 0xFFFFFF else b""
        connection.sendall(
            b"\x04"
            + min(timestamp, 0xFFFFFF).to_bytes(3, "big")
            + len(body).to_bytes(3, "big")
            + bytes([message_type])
            + struct.pack("<I", stream_id)
            + extension
            + body
        )

    def receive_replies():
        with contextlib.suppress(OSError):
            while chunk := connection.recv(65536):
                received.extend(chunk)

    connection.settimeout(None)
    receiver = threading.Thread(target=receive_replies, daemon=True)
    receiver.start()
    connection.sendall(b"\x03" + bytes(1536))
    wait_until(lambda: len(received) >= 3073, "the RTMP handshake")
    connection.sendall(bytes(received[1:1537]))
    send_message(1, 0, struct.pack(">I", 0x7FFFFF), 0)
    for values, stream_id in (
        (["connect", 1, {"app": "live"}], 0),
        (["createStream", 2, None], 0),
        (["publish", 3, None, f"{channel}?key={key}", "live"], 1),
    ):
        send_message(20, 0, b"".join(map(encode_amf, values)), stream_id)
    wait_until(lambda: b"NetStream.Publish.Start" in received, "NetStream.Publish.Start")
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        for tag in tags:
            time.sleep(max(0, start_time + tag.send_time - time.monotonic()))
            send_message(tag.type, tag.timestamp_ms, tag.body)
        send_message(20, 0, b"".join(map(encode_amf, ["deleteStream", 4, None, 1])))
        connection.shutdown(socket.SHUT_WR)
    receiver.join(10)
    connection.close()
    match = re.search(rb"NetStream.Failed.*?description\x02..([ -~]+)", bytes(received), re.S)
    return match.group(1).decode() if match else None


def load_ingest_harness():
    path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "ingest", "harness.py")
    module = sys.modules["ingest_harness"] = types.ModuleType("ingest_harness")
    importlib.machinery.SourceFileLoader(module.__name__, path).exec_module(module)
    return module


def publish_with_timeout(cluster, channel, path, stall_index, is_timed_out):
    """Send `path` as a native client, which waits for an ACK before frame `stall_index`.

    With `is_timed_out`, it then waits for the session's timeout, and continues the session.
    """
    ingest = load_ingest_harness()
    data, payloads = run_command([cluster.program + "-media", "demux", path]), []
    while data[4] == ingest.FRAME:
        end = 4 + int.from_bytes(data[:4], "big")
        payloads.append(data[5:end])
        data = data[end:]
    with open(os.path.join(cluster.mesh_directory, "cluster.json")) as file:
        node = next(item for item in json.load(file)["processes"] if item["role"] == "node")
    arguments = node, channel, cluster.create_channel(channel)
    client = ingest.NativeClient(*arguments, session_id=1)
    client.send_frames(payloads[:stall_index])
    wait_until(lambda: client.acknowledged_count == stall_index, "the ACK before the stall")
    if is_timed_out:
        wait_until(lambda: client.is_closed, "the session's timeout", 30)
        client = ingest.NativeClient(*arguments, session_id=2, previous_session_id=1)
    client.send_frames(payloads[stall_index:])
    client.send_messages([(ingest.END, b"")])
    wait_until(lambda: client.is_end_echoed, "the echo of END")


def get_pid(packet):
    return (packet[1] & 31) << 8 | packet[2]


def read_ts_packets(path, start_time=0.0):
    """Return (send_time, packet) for each transport packet. Times follow the PCR."""
    data = open(path, "rb").read()
    packets = [
        data[offset : offset + TS_PACKET_SIZE] for offset in range(0, len(data), TS_PACKET_SIZE)
    ]
    clocks = [
        (index, (int.from_bytes(packet[6:11], "big") >> 7) / 90000)
        for index, packet in enumerate(packets)
        if packet[3] & 0x20 and packet[4] >= 7 and packet[5] & 0x10
    ]
    times = numpy.interp(range(len(packets)), *zip(*clocks)) - clocks[0][1] + start_time
    return list(zip(times.tolist(), packets))


def publish_srt(channel, key, timed_packets, host=HOST, port=9000):
    """Send (send_time, packet) pairs by UDP to srt-live-transmit. Return False on a disconnect."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        udp_port = probe.getsockname()[1]
    relay = subprocess.Popen(
        [
            "srt-live-transmit",
            "-q",
            "-a:no",
            f"udp://127.0.0.1:{udp_port}?rcvbuf=4000000",
            f"srt://{host}:{port}?streamid=#!::r={channel},m=publish,s={key}",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(1.5)
        start_time = time.monotonic()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for index in range(0, len(timed_packets), 7):
                group = timed_packets[index : index + 7]
                time.sleep(max(0, start_time + group[-1][0] - time.monotonic()))
                if relay.poll() is not None:
                    return False
                sender.sendto(b"".join(packet for _, packet in group), ("127.0.0.1", udp_port))
        time.sleep(1)
        return relay.poll() is None
    finally:
        relay.terminate()
        relay.wait()


# Output.


def wait_until(predicate, description, timeout=15):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout} s waiting for {description}")
        time.sleep(0.02)
    return result


def fetch_path(path, host=HOST):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{host}:8080{path}", timeout=10
    ) as response:
        return response.read()


def list_boxes(data, start=0, end=None):
    end = len(data) if end is None else end
    while start < end:
        size, name = struct.unpack_from(">I4s", data, start)
        yield name, start + 8, start + size
        start += size


@dataclasses.dataclass
class Sample:
    decoding_time: float
    time: float
    duration: float
    is_keyframe: bool
    data: bytes


@dataclasses.dataclass
class Segment:
    sequence: int
    duration: float
    is_discontinuity: bool
    initialization: bytes
    data: bytes
    video: list
    audio: list


def parse_samples(initialization, data):
    """Return the video and audio samples of all fragments in data. Times are in seconds."""
    timescales = [
        struct.unpack_from(">I", initialization, match.end() + 12)[0]
        for match in re.finditer(b"mdhd", initialization)
    ]
    tracks = ([], [])
    for name, moof_start, moof_end in list_boxes(data):
        for child, start, end in list_boxes(data, moof_start, moof_end) if name == b"moof" else ():
            if child != b"traf":
                continue
            offsets = {box: offset for box, offset, _ in list_boxes(data, start, end)}
            index = struct.unpack_from(">I", data, offsets[b"tfhd"] + 4)[0] - 1
            ticks = struct.unpack_from(">Q", data, offsets[b"tfdt"] + 4)[0]
            count, position = struct.unpack_from(">Ii", data, offsets[b"trun"] + 4)
            position += moof_start - 8
            layout, scale = struct.Struct(">IIIi" if index == 0 else ">II"), timescales[index]
            for row in range(count):
                duration, size, flags, offset = (
                    *layout.unpack_from(data, offsets[b"trun"] + 12 + row * layout.size),
                    0,
                    0,
                )[:4]
                tracks[index].append(
                    Sample(
                        ticks / scale,
                        (ticks + offset) / scale,
                        duration / scale,
                        not flags & 0x10000,
                        data[position : position + size],
                    )
                )
                ticks, position = ticks + duration, position + size
    return tracks


def fetch_segments(channel, rendition, host=HOST):
    """Return every retained segment of a rendition."""
    segments, is_discontinuity = [], False
    join = fetch_path(f"/live/{channel}/index.m3u8?rewind=1", host).decode()
    match = re.search(r"^http://[^/]+(/\S+/)[^/]+/([^/\s]+)$", join, re.M)
    prefix = f"{match.group(1)}{rendition}/"
    for line in fetch_path(prefix + match.group(2), host).decode().splitlines():
        if line == "#EXT-X-DISCONTINUITY":
            is_discontinuity = True
        elif line.startswith("#EXT-X-MAP"):
            initialization = fetch_path(prefix + line.split('"')[1], host)
        elif line.startswith("#EXTINF"):
            duration = float(line[8:].rstrip(","))
        elif line and not line.startswith("#"):
            data = fetch_path(prefix + line, host)
            segments.append(
                Segment(
                    int(line.split(".")[0]),
                    duration,
                    is_discontinuity,
                    initialization,
                    data,
                    *parse_samples(initialization, data),
                )
            )
            is_discontinuity = False
    return segments


def read_number(picture):
    """Return the frame number of a WIDTH x HEIGHT gray picture, "black" or "corrupt"."""
    if picture.max() < 24:
        return "black"
    upper = picture[10:35].reshape(25, 16, 20)[:, :, 5:15].mean(axis=(0, 2))
    number = sum(1 << bit for bit in range(16) if upper[bit] > 128)
    error = (
        numpy.abs(picture.astype(int) - draw_picture(number))
        .reshape(4, 45, 16, 20)
        .mean(axis=(1, 3))
    )
    return number if error.max() < 30 else "corrupt"


def decode_pictures(data, input_options=()):
    """Decode media bytes with ffmpeg. Return (time, number) in the decoder's output order."""
    result = subprocess.run(
        [
            "ffmpeg",
            "-hide_banner",
            "-nostats",
            "-threads",
            "1",
            "-copyts",
            *input_options,
            "-i",
            "-",
            "-map",
            "0:v:0",
            "-vf",
            f"showinfo=checksum=0,scale={WIDTH}:{HEIGHT},setpts=N/TB",
            "-vsync",
            "passthrough",
            "-pix_fmt",
            "gray",
            "-f",
            "rawvideo",
            "-",
        ],
        input=data,
        capture_output=True,
    )
    times = [
        float(value) if value != b"NOPTS" else None
        for value in re.findall(rb"pts_time:(\S+)", result.stderr)
    ]
    pictures = numpy.frombuffer(result.stdout, numpy.uint8).reshape(-1, HEIGHT, WIDTH)
    return list(zip(times, map(read_number, pictures)))


def decode_segments(segments):
    """Return (time, number) of each picture. Each discontinuity or new map starts a new decoder."""
    groups = []
    for segment in segments:
        if not groups or segment.is_discontinuity or segment.initialization != groups[-1][0]:
            groups.append([segment.initialization])
        groups[-1].append(segment.data)
    return [picture for group in groups for picture in decode_pictures(b"".join(group))]


def format_runs(values, max_count=24):
    """Format [0, 1, 2, 5, "black", "black"] as "0-2 5 black*2"."""
    runs = []
    for value in values:
        if runs and value == (runs[-1][1] + 1 if isinstance(runs[-1][1], int) else runs[-1][1]):
            runs[-1][1:] = value, runs[-1][2] + 1
        else:
            runs.append([value, value, 1])
    texts = [
        str(first)
        if count == 1
        else f"{first}-{last}"
        if isinstance(first, int)
        else f"{first}*{count}"
        for first, last, count in runs
    ]
    return " ".join(texts[:max_count]) + (
        f" ... ({len(texts)} runs)" if len(texts) > max_count else ""
    )


def read_audio_packets(path):
    """Return the raw AAC packets of a media file."""
    data, packets = (
        run_command(
            ["ffmpeg", "-v", "error", "-i", path, "-map", "0:a:0", "-c", "copy", "-f", "adts", "-"]
        ),
        [],
    )
    offset = 0
    while offset < len(data):
        size = int.from_bytes(data[offset + 3 : offset + 6], "big") >> 5 & 0x1FFF
        packets.append(data[offset + 7 : offset + size])
        offset += size
    return packets


def decode_renditions(channel):
    """Wait for the session's last segments. Return (time, number) of each picture, by rendition."""
    time.sleep(3)
    return {
        rendition: decode_segments(fetch_segments(channel, rendition)) for rendition in RENDITIONS
    }


def check_frame_numbers(channel, frame_count):
    """Return (holds, summary) for "every rendition shows frames 0 to frame_count - 1 once, in
    order".
    """
    numbers = {
        name: [number for _, number in pictures]
        for name, pictures in decode_renditions(channel).items()
    }
    summary = "; ".join(f"{name}: {format_runs(values, 8)}" for name, values in numbers.items())
    return (
        all(values == list(range(frame_count)) for values in numbers.values()),
        f"expected frames 0-{frame_count - 1} in every rendition, got {summary}",
    )


def split_nal_units(body):
    """Return the NAL units of an FLV video tag's body."""
    offset, units = 5, []
    while offset < len(body):
        size = int.from_bytes(body[offset : offset + 4], "big")
        units.append(body[offset + 4 : offset + 4 + size])
        offset += 4 + size
    return units


def join_nal_units(units):
    return b"".join(len(unit).to_bytes(4, "big") + unit for unit in units)


def is_picture_tag(tag):
    return tag.type == 9 and tag.body[1] == 1


def compute_section_crc(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ 0x04C11DB7 if crc & 0x80000000 else crc << 1) & 0xFFFFFFFF
    return crc.to_bytes(4, "big")


# Player.

RECORDER_SCRIPT = """
window.shownFrames = []; window.mediaErrors = [];
const video = document.querySelector("video");
const context = new OffscreenCanvas(320, 180).getContext("2d", {willReadFrequently: true});
video.addEventListener("error", () => mediaErrors.push(video.error?.message));
setInterval(() => {
  if (video.readyState < 2) return;
  context.drawImage(video, 0, 0, 320, 180);
  const row = context.getImageData(0, 20, 320, 1).data;
  let number = 0;
  for (let bit = 0; bit < 16; ++bit) if (row[4 * (20 * bit + 10)] > 128) number |= 1 << bit;
  if (shownFrames.at(-1)?.[1] !== number) shownFrames.push([Date.now() / 1000, number]);
}, 50);
"""


@contextlib.contextmanager
def open_player(channel, directory):
    """Open /play/CHANNEL in Chromium. The page's shownFrames lists [Unix time, frame number]."""
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in """--headless --no-sandbox --disable-gpu --disable-quic --no-first-run
            --disable-sync --no-proxy-server
            --disable-background-networking --disable-component-update --mute-audio""".split():
        options.add_argument(flag)
    options.add_argument(f"--user-data-dir={os.path.join(directory, 'profile-' + channel)}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        driver.get(f"http://{HOST}:8080/play/{channel}")
        driver.execute_script(RECORDER_SCRIPT)
        yield driver
