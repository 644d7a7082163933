#!/usr/bin/python3
"""VID-2, P26: new versions of the PAT and the PMT move an SRT feed's program to other PIDs.

The new video PID is the former audio PID. --control makes the same change, but keeps the PMT's PID.
"""

import harness


def check_pictures(cluster, is_control):
    options = ["-streamid", "0:257", "-streamid", "1:258", "-tables_version", 1,
               "-output_ts_offset", 4.2, "-mpegts_flags", "initial_discontinuity",
               "-mpegts_pmt_start_pid", 4096 if is_control else 99]
    packets = harness.read_ts_packets(harness.create_clip(cluster.get_path("first.ts"), 4))
    second_path = harness.create_clip(cluster.get_path("second.ts"), 10, options, first_number=120)
    packets += harness.read_ts_packets(second_path, packets[-1][0] + 0.2)
    is_connected = harness.publish_srt("feed", cluster.create_channel("feed"), packets)
    numbers = {name: [number for _, number in pictures]
               for name, pictures in harness.decode_renditions("feed").items()}
    if not numbers["source"]:
        raise RuntimeError("no picture of the first program was saved")
    summary = "; ".join(f"{name}: {harness.format_runs(numbers[name])}" for name in numbers)
    refusal = cluster.show_channel("feed").get("last_refusal")
    return (is_connected and all(set(range(180, 360)) <= set(row) for row in numbers.values()),
            f"expected at least frames 180-359 of the second program, got {summary}; "
            f"is_connected={is_connected}, last_refusal={refusal}")


harness.run_test(check_pictures)
