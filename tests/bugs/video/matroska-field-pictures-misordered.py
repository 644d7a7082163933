#!/usr/bin/python3
"""P26: interlaced H.264 with field pictures and B-frames, remuxed by ffmpeg from MPEG-TS to
Matroska, shows each frame once and in order. ffmpeg writes one block per field.

x264 encodes no field pictures, so this script writes the bitstream, with I_PCM macroblocks.
--control publishes the MPEG-TS file.
"""

import re

import harness
import numpy

FPS = 25
GOP_FRAME_COUNT = 50
FRAME_COUNT = 100
B_FRAME_COUNT = 2
FIELD_DURATION_MS = 500 // FPS


def encode_exp_golomb(*values):
    return "".join(f"{value + 1:0{2 * (value + 1).bit_length() - 1}b}" for value in values)


def pack_bits(bits):
    bits += "0" * (-len(bits) % 8)
    return int(bits, 2).to_bytes(len(bits) // 8, "big")


def create_nal_unit(header, payload):
    return bytes([header]) + re.sub(b"\0\0(?=[\0-\3])", b"\0\0\3", payload)


def create_decoder_configuration():
    """Main profile, 320x192 cropped to 180, frame_mbs_only_flag=0, max_num_reorder_frames=1."""
    sps_bits = f"{77:08b}{0:08b}{41:08b}" + encode_exp_golomb(0, 4, 0, 4, 2) + "0"
    sps_bits += encode_exp_golomb(19, 5) + "0011" + encode_exp_golomb(0, 0, 0, 3)
    sps_bits += f"100001{1:032b}{2 * FPS:032b}100011" + encode_exp_golomb(0, 0, 10, 10, 1, 2)
    sps = create_nal_unit(0x67, pack_bits(sps_bits + "1"))
    pps = create_nal_unit(0x68, pack_bits("11001110001111001"))
    return b"".join(
        [b"\1", sps[1:4], b"\xff\xe1", len(sps).to_bytes(2, "big"), sps]
        + [b"\1", len(pps).to_bytes(2, "big"), pps]
    )


def encode_field(number, slice_type, frame_num, parity):
    """Return one field of picture `number`. slice_type "I" gives an IDR picture."""
    picture = numpy.pad(harness.draw_picture(number), ((0, 12), (0, 0)), "edge")[parity::2]
    bits = encode_exp_golomb(0, "PBI".index(slice_type), 0) + f"{frame_num:08b}1{parity}"
    if slice_type == "I":
        bits += encode_exp_golomb(number // GOP_FRAME_COUNT)
    bits += f"{2 * (number % GOP_FRAME_COUNT) + parity:08b}"
    bits += {"I": "00", "P": "000", "B": "1000"}[slice_type] + "1" + encode_exp_golomb(1)
    macroblock_bits = encode_exp_golomb(*{"I": [25], "P": [0, 30], "B": [0, 48]}[slice_type])
    payload = b""
    for row, column in numpy.ndindex(6, 20):
        luma = picture[16 * row : 16 * row + 16, 16 * column : 16 * column + 16]
        payload += pack_bits(bits + macroblock_bits) + luma.tobytes() + b"\x80" * 128
        bits = ""
    return create_nal_unit({"I": 0x65, "P": 0x41, "B": 0x01}[slice_type], payload + b"\x80")


def list_gop_frames():
    """Return (presentation index, slice type) in decoding order."""
    frames, index = [(0, "I")], 0
    while index < GOP_FRAME_COUNT - 1:
        next_index = min(index + B_FRAME_COUNT + 1, GOP_FRAME_COUNT - 1)
        frames += [(next_index, "P")] + [(value, "B") for value in range(index + 1, next_index)]
        index = next_index
    return frames


def encode_flv_tag(timestamp_ms, body):
    header = b"\x09" + len(body).to_bytes(3, "big") + timestamp_ms.to_bytes(3, "big") + bytes(4)
    return header + body + (len(body) + 11).to_bytes(4, "big")


def create_flv():
    tags = [encode_flv_tag(0, b"\x17" + bytes(4) + create_decoder_configuration())]
    for gop_start in range(0, FRAME_COUNT, GOP_FRAME_COUNT):
        frame_num = 0
        for decoding_index, (index, frame_type) in enumerate(list_gop_frames()):
            offset_ms = 2 * FIELD_DURATION_MS * (index - decoding_index + 1)
            for parity in (0, 1):
                slice_type = "P" if frame_type == "I" and parity else frame_type
                unit = encode_field(gop_start + index, slice_type, frame_num, parity)
                body = b"\x17\1" if slice_type == "I" else b"\x27\1"
                body += offset_ms.to_bytes(3, "big")
                timestamp_ms = FIELD_DURATION_MS * (2 * (gop_start + decoding_index) + parity)
                tags.append(encode_flv_tag(timestamp_ms, body + harness.join_nal_units([unit])))
            frame_num += frame_type != "B"
    return b"FLV\1\1\0\0\0\x09\0\0\0\0" + b"".join(tags)


def check_promise(cluster, is_control):
    ts_path, matroska_path = cluster.get_path("clip.ts"), cluster.get_path("clip.mkv")
    harness.run_command(["ffmpeg", "-i", "-", "-c", "copy", ts_path], input=create_flv())
    harness.run_command(["ffmpeg", "-nostdin", "-i", ts_path, "-c", "copy", matroska_path])
    input_path = ts_path if is_control else matroska_path
    with open(input_path, "rb") as file:
        numbers = [number for _, number in harness.decode_pictures(file.read())]
    if numbers != list(range(FRAME_COUNT)):
        raise RuntimeError(f"ffmpeg decodes the input as {harness.format_runs(numbers)}")
    key = cluster.create_channel("final")
    cluster.run_vmesh("publish", "final", "--key", key, "--input", input_path)
    return harness.check_frame_numbers("final", FRAME_COUNT)


harness.run_test(check_promise, cabinet_count=3)
