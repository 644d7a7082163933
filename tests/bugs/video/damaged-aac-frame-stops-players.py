#!/usr/bin/python3
"""P26, VID-1: one 188-byte audio packet is lost on the UDP hop before an SRT relay.

The check is that ffmpeg decodes each rendition's audio without an error.
--control loses no packet. --browser also measures the player page in Chromium.
"""

import contextlib
import subprocess
import sys
import time

import harness

AUDIO_PID = 0x101


def check_audio(cluster, is_control):
    clip = harness.create_clip(
        cluster.get_path("clip.ts"), 32, ["-af", "aeval=val(0)+0.2*random(0):c=mono", "-ac", 2]
    )
    packets = harness.read_ts_packets(clip)
    if not is_control:
        del packets[
            4
            + next(
                index
                for index, (send_time, packet) in enumerate(packets)
                if send_time > 12 and harness.get_pid(packet) == AUDIO_PID and packet[1] & 0x40
            )
        ]
    key = cluster.create_channel("damage")
    player_summary = ""
    with harness.open_player(
        "damage", cluster.directory
    ) if "--browser" in sys.argv else contextlib.nullcontext() as driver:
        if not harness.publish_srt("damage", key, packets):
            return False, "expected the session to continue, got a closed SRT connection"
        if driver:
            errors = driver.execute_script("return mediaErrors")
            numbers = [row[1] for row in driver.execute_script("return shownFrames")]
            player_summary = (
                f"; the page had {len(errors)} media errors {errors[:1]}, and its largest step was "
                f"{max(b - a for a, b in zip(numbers, numbers[1:]))} frames"
            )
    time.sleep(3)
    errors = {}
    for rendition in harness.RENDITIONS:
        segments = harness.fetch_segments("damage", rendition)
        data = segments[0].initialization + b"".join(segment.data for segment in segments)
        result = subprocess.run(
            ["ffmpeg", "-v", "error", "-i", "-", "-vn", "-f", "null", "-"],
            input=data,
            capture_output=True,
        )
        errors[rendition] = result.stderr.count(b"Error while decoding")
    return (
        not any(errors.values()),
        f"expected no undecodable AAC frame, got {errors}{player_summary}",
    )


harness.run_test(check_audio)
