#!/usr/bin/python3
"""P26, P27: Shaka must show the first segment of a new session on a low-latency channel.

One publisher ends, and the next starts at once, in the same format. --control has no parts.
"""

import functools
import http.server
import os
import subprocess
import threading
import time

import harness


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


def load_stock_player(cluster, driver, name):
    """The players are those of the CMake target vmesh-players."""
    directory = os.path.join(os.path.dirname(cluster.program), "players")
    server = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(QuietHandler, directory=directory))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://{harness.HOST}:8080/live/final/180p/playlist.m3u8"
    driver.get(f"http://127.0.0.1:{server.server_port}/players.html?player={name}&url={url}")
    driver.execute_script(harness.RECORDER_SCRIPT)
    harness.wait_until(lambda: driver.execute_script("return shownFrames.length > 5"), "playback")


def start_publisher(cluster, key, path):
    return subprocess.Popen(
        [cluster.program, "publish", "final", "--input", path, "--dir", cluster.mesh_directory],
        env={**os.environ, "VMESH_STREAM_KEY": key}, stdout=subprocess.DEVNULL)


FIRST_NUMBER = 630  # Of the second session.
MAX_SKIPPED_COUNT = 30


def check_pictures(cluster, is_control):
    first_path = harness.create_clip(cluster.get_path("first.mp4"), FIRST_NUMBER / 30)
    second_path = harness.create_clip(cluster.get_path("second.mp4"), 14, first_number=FIRST_NUMBER)
    key = cluster.create_channel("final", *([] if is_control else ["--low-latency"]))
    with harness.open_player("final", cluster.directory) as driver:
        with start_publisher(cluster, key, first_path):
            time.sleep(8)
            load_stock_player(cluster, driver, "shaka")
        start_publisher(cluster, key, second_path).wait()
        numbers = [number for _, number in driver.execute_script("return shownFrames")]
    if numbers[-1] < FIRST_NUMBER + 90:
        raise RuntimeError(f"the player reached only frame {numbers[-1]}")
    steps = [(previous, number) for previous, number in zip(numbers, numbers[1:])
             if number > FIRST_NUMBER and previous < FIRST_NUMBER + 60]
    previous, number = max(steps, key=lambda step: step[1] - step[0])
    return number - previous <= MAX_SKIPPED_COUNT, (
        f"expected steps of at most {MAX_SKIPPED_COUNT} frames in the segment that starts at frame "
        f"{FIRST_NUMBER}, got frame {number} after frame {previous}")


harness.run_test(check_pictures, cabinet_count=3)
