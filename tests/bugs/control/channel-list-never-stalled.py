#!/usr/bin/python3
"""docs/observability.md: in `channel list`, stalled is 6 s of frames without a segment.

The only transcoded rendition needs 20 s per segment. --control gives it a cost that it can meet.
"""

import json
import time

from harness import Publisher, log, require_value, run_test


def check_state(cluster, is_control):
    cluster.start_processes(
        "--cabinets", "3", "--nodes-per-cabinet", "1", "--node-option", "encoder_cost_mode=timer"
    )
    ladder = [
        {"name": "360p", "bitrate_bps": 50000, "cpu_us_per_frame": 100 if is_control else 333000}
    ]
    stream_key = cluster.create_channel("final", ladder=ladder)
    Publisher("final", stream_key, [cluster.get_host("c1-n1")], 60, fps=30).start()
    time.sleep(4)
    next_sequence, progress_time, mismatches, sample_count = None, None, [], 0
    for _ in range(14):
        status = json.loads(cluster.run_command("channel", "show", "final", "--json").stdout)
        listed = json.loads(cluster.run_command("channel", "list", "--json").stdout)["channels"][0]
        if status["renditions"]["360p"]["next_sequence"] != next_sequence:
            next_sequence, progress_time = (
                status["renditions"]["360p"]["next_sequence"],
                time.monotonic(),
            )
        stall_s = time.monotonic() - progress_time
        log(
            f"stall_s={stall_s:.0f}, channel show: {status['state']}, channel list: "
            f"{listed['state']}"
        )
        if is_control or stall_s >= 8:
            sample_count += 1
            if (listed["state"] == "live") != is_control:
                mismatches.append(listed["state"])
        time.sleep(1)
    require_value(sample_count, "rendition=360p did not stall for 8 s")
    return (
        not mismatches,
        "state=live in channel list only while segments appear",
        f"{len(mismatches)} of {sample_count} samples disagree: {mismatches}",
    )


run_test(check_state)
