#!/usr/bin/python3
"""VID-2: an SRT program has a third stream of private data (stream_type 6), with one PES packet at
5 s.

--control declares the stream in the program map table, but sends no packet on it.
"""

import struct

import harness

FRAME_COUNT = 750
PROGRAM_MAP_PID = 0x1000
CONSTANT_BITRATE = "-b:v 2M -minrate 2M -maxrate 2M -bufsize 1M -x264-params nal-hrd=cbr".split()


def declare_data_stream(packet):
    """Append PID 0x105 with stream_type 6 to a program map table."""
    size = (packet[6] & 15) << 8 | packet[7]
    section = bytearray(packet[5 : 4 + size]) + b"\x06\xe1\x05\xf0\x00"
    section[2] = len(section) + 1
    return (packet[:5] + bytes(section) + harness.compute_section_crc(section)).ljust(
        harness.TS_PACKET_SIZE, b"\xff"
    )


def create_data_packet(pts):
    payload = b"scoreboard home=2 away=1"
    pes = (
        b"\0\0\1\xbd"
        + struct.pack(">H", 8 + len(payload))
        + b"\x84\x80\x05"
        + struct.pack(">BHH", 0x21 | pts >> 29 & 14, pts >> 14 & 0xFFFE | 1, pts << 1 & 0xFFFE | 1)
        + payload
    )
    return b"\x47\x41\x05\x30" + bytes([183 - len(pes), 0]) + b"\xff" * (182 - len(pes)) + pes


def check_session(cluster, is_control):
    packets = harness.read_ts_packets(
        harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / 30, CONSTANT_BITRATE)
    )
    packets = [
        (
            time,
            declare_data_stream(packet) if harness.get_pid(packet) == PROGRAM_MAP_PID else packet,
        )
        for time, packet in packets
    ]
    if not is_control:
        index = next(index for index, (time, _) in enumerate(packets) if time >= 5)
        packets.insert(index, (5, create_data_packet(int(6.4 * 90000))))
    is_connected = harness.publish_srt("data", cluster.create_channel("data"), packets)
    holds, summary = harness.check_frame_numbers("data", FRAME_COUNT)
    return (
        holds and is_connected,
        f"{summary}; connected={is_connected}, "
        f"last_refusal={cluster.show_channel('data').get('last_refusal')}",
    )


harness.run_test(check_session)
