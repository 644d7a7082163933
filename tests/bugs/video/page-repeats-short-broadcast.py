#!/usr/bin/python3
"""PAGE-3: the page must play a short broadcast from its start, and only once.

The first session has two segments, which the page plays off air. Then a second session starts.
With --control, the first session has four segments.
"""

import os
import subprocess
import time

import harness

SEGMENT_FRAME_COUNT = 60
SECOND_FIRST_NUMBER = 300
OFF_AIR_DURATION_S = 18


def publish_clip(cluster, key, path):
    subprocess.run(
        [cluster.program, "publish", "final", "--input", path, "--dir", cluster.mesh_directory],
        env={**os.environ, "VMESH_STREAM_KEY": key}, stdout=subprocess.DEVNULL, check=True)


def check_pictures(cluster, is_control):
    first_path = harness.create_clip(cluster.get_path("first.mp4"), 8 if is_control else 4)
    second_path = harness.create_clip(
        cluster.get_path("second.mp4"), 18, first_number=SECOND_FIRST_NUMBER)
    key = cluster.create_channel("final")
    with harness.open_player("final", cluster.directory) as driver:
        publish_clip(cluster, key, first_path)
        time.sleep(OFF_AIR_DURATION_S)
        publish_clip(cluster, key, second_path)
        numbers = [number for _, number in driver.execute_script("return shownFrames")]
    if not numbers or numbers[-1] < SECOND_FIRST_NUMBER:
        raise RuntimeError(f"the page did not reach the second session: {numbers[-1:]}")
    previous, number = min(zip(numbers, numbers[1:]), key=lambda step: step[1] - step[0])
    return numbers[0] < SEGMENT_FRAME_COUNT and previous - number < SEGMENT_FRAME_COUNT, (
        f"expected a start before frame {SEGMENT_FRAME_COUNT} and no step back by a segment, got a "
        f"start at frame {numbers[0]} and frame {number} after frame {previous}")


harness.run_test(check_pictures, cabinet_count=3)
