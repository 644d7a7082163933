#!/usr/bin/python3
"""P26, VID-13: B-pyramids with an SPS that has no VUI, and three killed transcoder workers.

--control keeps the VUI, with its max_num_reorder_frames, and the kills.
"""

import threading

import harness

FRAME_COUNT = 480
KILL_TIMES = (5.1, 9.2, 13.3)


def remove_vui(sps):
    """Return an x264 High profile progressive SPS with vui_parameters_present_flag=0."""
    bits, position = "".join(f"{byte:08b}" for byte in sps.replace(b"\0\0\3", b"\0\0")), 32
    # "e" is an Exp-Golomb code and "f" a flag, from seq_parameter_set_id to the cropping offsets.
    for field in "eeeeff" "eeeef" "eefff" "eeee":
        position += 1 if field == "f" else 2 * (bits.index("1", position) - position) + 1
    bits = bits[:position] + "01"
    bits += "0" * (-len(bits) % 8)
    return int(bits, 2).to_bytes(len(bits) // 8, "big")


def check_pictures(cluster, is_control):
    tags = harness.read_flv_tags(
        harness.create_clip(
            cluster.get_path("clip.flv"), FRAME_COUNT / 30, ["-x264-params", "b-adapt=0"]
        )
    )
    if not is_control:
        header = next(tag for tag in tags if tag.type == 9)
        size = int.from_bytes(header.body[11:13], "big")
        sps = remove_vui(header.body[13 : 13 + size])
        header.body = (
            header.body[:11] + len(sps).to_bytes(2, "big") + sps + header.body[13 + size :]
        )
    key = cluster.create_channel("reorder")
    for kill_time in KILL_TIMES:
        threading.Timer(kill_time, harness.kill_workers, [cluster]).start()
    if error := harness.publish_rtmp("reorder", key, tags):
        raise RuntimeError(error)
    numbers = {
        name: [number for _, number in pictures]
        for name, pictures in harness.decode_renditions("reorder").items()
        if name != "source"
    }
    missing_numbers = {
        name: sorted(set(range(FRAME_COUNT)) - set(values)) for name, values in numbers.items()
    }
    return (
        all(values == list(range(FRAME_COUNT)) for values in numbers.values()),
        f"expected frames 0-{FRAME_COUNT - 1} once each, got missing frames {missing_numbers}",
    )


harness.run_test(check_pictures)
