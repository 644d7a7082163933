#!/usr/bin/python3
"""P26, VID-1: a conforming stream redefines PPS 0 after each IDR picture, and restores it at the
next.

ffmpeg's h264_redundant_pps filter gives an equivalent stream with another pic_init_qp. The input
takes its IDR pictures from the original, and the others from that stream, each after its own PPS.
--control also sends a PPS before each picture, but always the original one.
"""

import harness

FRAME_COUNT = 300


def read_parameter_sets(body):
    sps_size = int.from_bytes(body[11:13], "big")
    pps_size = int.from_bytes(body[14 + sps_size : 16 + sps_size], "big")
    return body[13 : 13 + sps_size], body[16 + sps_size : 16 + sps_size + pps_size]


def check_pictures(cluster, is_control):
    original_path = harness.create_clip(
        cluster.get_path("original.flv"), FRAME_COUNT / 30, ["-crf", 18]
    )
    rewritten_path = cluster.get_path("rewritten.flv")
    harness.run_command(
        [
            "ffmpeg",
            "-v",
            "error",
            "-i",
            original_path,
            "-c",
            "copy",
            "-bsf:v",
            "null" if is_control else "h264_redundant_pps",
            rewritten_path,
        ]
    )
    tags = harness.read_flv_tags(original_path)
    original = [tag for tag in tags if tag.type == 9]
    rewritten = [tag for tag in harness.read_flv_tags(rewritten_path) if tag.type == 9]
    sps, idr_pps = read_parameter_sets(original[0].body)
    other_pps = read_parameter_sets(rewritten[0].body)[1]
    elementary_stream = b""
    for tag, other in zip(
        filter(harness.is_picture_tag, original), filter(harness.is_picture_tag, rewritten)
    ):
        is_idr = tag.body[0] == 0x17
        units = (
            [sps, idr_pps, *harness.split_nal_units(tag.body)]
            if is_idr
            else [other_pps, *harness.split_nal_units(other.body)]
        )
        tag.body = tag.body[:5] + harness.join_nal_units(units)
        elementary_stream += b"".join(b"\0\0\0\1" + unit for unit in units)
    input_numbers = [
        number for _, number in harness.decode_pictures(elementary_stream, ["-f", "h264"])
    ]
    if input_numbers != list(range(FRAME_COUNT)):
        raise RuntimeError(f"the input decodes to {harness.format_runs(input_numbers)}")
    if error := harness.publish_rtmp("pps", cluster.create_channel("pps"), tags):
        return False, f"expected a conforming stream to be carried, got {error}"
    return harness.check_frame_numbers("pps", FRAME_COUNT)


harness.run_test(check_pictures)
