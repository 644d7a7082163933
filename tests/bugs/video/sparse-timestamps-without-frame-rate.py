#!/usr/bin/python3
"""P26, VID-8: 60 fps MPEG-TS with B-frames, a timestamp every 0.2 s, and no timing_info in its SPS.

--control keeps the SPS's timing_info, which H.264 makes optional.
"""

import re

import harness

FPS = 60
FRAME_COUNT = 240
TIMESTAMP_INTERVAL = 12
VIDEO_PID = 256


def remove_timing_info(match):
    bits = "".join(f"{byte:08b}" for byte in match[0].replace(b"\0\0\3", b"\0\0"))
    bits, count = re.subn(f"1{1:032b}{2 * FPS:032b}.", "0", bits.rstrip("0"))
    if count != 1:
        raise RuntimeError(f"the SPS has {count} timing_info fields, expected 1")
    bits += "0" * (-len(bits) % 8)
    payload = int(bits, 2).to_bytes(len(bits) // 8, "big")
    return re.sub(b"\0\0(?=[\0-\3])", b"\0\0\3", payload).ljust(len(match[0]), b"\0")


def remove_timestamps(path):
    packets = [bytearray(packet) for _, packet in harness.read_ts_packets(path)]
    starts = [data for data in packets if harness.get_pid(data) == VIDEO_PID and data[1] & 0x40]
    for index, packet in enumerate(starts):
        if index % TIMESTAMP_INTERVAL != 0:
            offset = 5 + packet[4] if packet[3] & 0x20 else 4
            header_size = packet[offset + 8]
            packet[offset + 7] = 0
            packet[offset + 9 : offset + 9 + header_size] = b"\xff" * header_size
    return b"".join(packets)


def check_order(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / FPS, fps=FPS)
    data = remove_timestamps(path)
    if not is_control:
        data = re.sub(b"(?<=\0\0\1\x67).*?(?=\0\0\0\1)", remove_timing_info, data, flags=re.S)
    if [number for _, number in harness.decode_pictures(data)] != list(range(FRAME_COUNT)):
        raise RuntimeError("ffmpeg does not decode the input's frames in order")
    options = ["--key", cluster.create_channel("final"), "--dir", cluster.mesh_directory]
    harness.run_command(
        [cluster.program, "publish", "final", "--input", "-", *options], input=data, timeout=60
    )
    return harness.check_frame_numbers("final", FRAME_COUNT)


harness.run_test(check_order)
