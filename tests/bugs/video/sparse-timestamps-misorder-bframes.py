#!/usr/bin/python3
"""P26, VID-8: B-frames in a piped container in which only some pictures have a timestamp.

Case "program-stream" is ffmpeg's MPEG-PS. Case "transport-stream" is MPEG-TS with timestamps on
every fifth picture; the standard requires one per 0.7 s. --control encodes without B-frames.
"""

import pathlib

import harness

FRAME_COUNT = 120
VIDEO_PID = 256


def remove_timestamps(path):
    packets = [bytearray(packet) for _, packet in harness.read_ts_packets(path)]
    starts = [data for data in packets if harness.get_pid(data) == VIDEO_PID and data[1] & 0x40]
    for index, packet in enumerate(starts):
        if index % 5 != 0 and index > 5:
            offset = 5 + packet[4] if packet[3] & 0x20 else 4
            header_size = packet[offset + 8]
            packet[offset + 7] = 0
            for position in range(offset + 9, offset + 9 + header_size):
                packet[position] = 0xFF
    pathlib.Path(path).write_bytes(b"".join(packets))


def check_order(cluster, is_control):
    results = []
    for name, container in (("program-stream", "vob"), ("transport-stream", "mpegts")):
        options = ["-bf", 0 if is_control else 3, "-f", container]
        path = harness.create_clip(
            cluster.get_path(name), FRAME_COUNT / 30, options, audio_seconds=0
        )
        if container == "mpegts":
            remove_timestamps(path)
        options = ["--key", cluster.create_channel(name), "--dir", cluster.mesh_directory]
        harness.run_command(
            [cluster.program, "publish", name, "--input", "-", *options],
            input=pathlib.Path(path).read_bytes(),
            timeout=60,
        )
        holds, summary = harness.check_frame_numbers(name, FRAME_COUNT)
        results.append((holds, f"{name}: {summary}"))
    return all(holds for holds, _ in results), "\n".join(summary for _, summary in results)


harness.run_test(check_order)
