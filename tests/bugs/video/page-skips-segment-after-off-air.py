#!/usr/bin/python3
"""PAGE-3, P26: on a low-latency channel, the page must show a new session from its start.

One publisher ends, and the next starts 3 s later, in the same format. With --control, it starts at
once.
"""

import os
import subprocess
import time

import harness

FIRST_NUMBER = 480  # Of the second session.
MAX_SKIPPED_COUNT = 30


def publish_clip(cluster, key, path):
    subprocess.run(
        [cluster.program, "publish", "final", "--input", path, "--dir", cluster.mesh_directory],
        env={**os.environ, "VMESH_STREAM_KEY": key}, stdout=subprocess.DEVNULL, check=True)


def check_pictures(cluster, is_control):
    first_path = harness.create_clip(cluster.get_path("first.mp4"), FIRST_NUMBER / 30)
    second_path = harness.create_clip(cluster.get_path("second.mp4"), 10, first_number=FIRST_NUMBER)
    key = cluster.create_channel("final", "--low-latency")
    with harness.open_player("final", cluster.directory) as driver:
        publish_clip(cluster, key, first_path)
        time.sleep(0 if is_control else 3)
        publish_clip(cluster, key, second_path)
        numbers = [number for _, number in driver.execute_script("return shownFrames")]
    if min(numbers) >= FIRST_NUMBER or numbers[-1] < FIRST_NUMBER + 90:
        raise RuntimeError(f"the page showed only frames {min(numbers)} to {numbers[-1]}")
    steps = [(previous, number) for previous, number in zip(numbers, numbers[1:])
             if number >= FIRST_NUMBER and previous < FIRST_NUMBER + 60]
    previous, number = max(steps, key=lambda step: step[1] - step[0])
    return number - previous <= MAX_SKIPPED_COUNT, (
        f"expected steps of at most {MAX_SKIPPED_COUNT} frames in the segment that starts at frame "
        f"{FIRST_NUMBER}, got frame {number} after frame {previous}")


harness.run_test(check_pictures, cabinet_count=3)
