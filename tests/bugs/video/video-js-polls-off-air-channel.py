#!/usr/bin/python3
"""docs/playback.md: a viewer of parts sends six times the requests, which is 6 a second.

video.js waits at a low-latency channel after each of several sessions, whose last part lasts 1 ms.
The bug depends on the time of one reload. With --control, each session ends with a whole segment.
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


MAX_REQUEST_RATE = 20
MEASUREMENT_DURATION_S = 3
SESSION_COUNT = 7
COUNTER_SCRIPT = """
window.requestCount = 0;
new PerformanceObserver((list) => (requestCount += list.getEntries().length))
  .observe({type: "resource"});
"""


def measure_request_rate(driver):
    time.sleep(1.5)
    driver.execute_script("requestCount = 0")
    time.sleep(MEASUREMENT_DURATION_S)
    return round(driver.execute_script("return requestCount") / MEASUREMENT_DURATION_S)


def check_request_rate(cluster, is_control):
    first_path, path = (harness.create_clip(cluster.get_path(f"{seconds}.mp4"), seconds)
                        for seconds in ((16, 4) if is_control else (17, 5)))
    key = cluster.create_channel("final", "--low-latency")
    with harness.open_player("final", cluster.directory) as driver:
        with start_publisher(cluster, key, first_path):
            time.sleep(6)
            load_stock_player(cluster, driver, "video.js")
        driver.execute_script(COUNTER_SCRIPT)
        rates = [measure_request_rate(driver)]
        while len(rates) < SESSION_COUNT and max(rates) <= MAX_REQUEST_RATE:
            start_publisher(cluster, key, path).wait()
            rates.append(measure_request_rate(driver))
    return max(rates) <= MAX_REQUEST_RATE, (
        f"expected at most {MAX_REQUEST_RATE} requests a second from one viewer, got {rates}")


harness.run_test(check_request_rate, cabinet_count=3)
