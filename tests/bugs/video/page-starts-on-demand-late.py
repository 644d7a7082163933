#!/usr/bin/python3
"""The page must show an on-demand channel to its first viewer within 2 s.

Trigger: the keyframe interval of OBS, with which no join lists the source.
With --control, the channel is always transcoded.
"""

import subprocess
import time

import harness

MAX_START_DELAY_S = 2
OBS_X264 = [value if value != "60" else "250" for value in harness.X264]


def check_start_delay(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.mp4"), 40, video_options=OBS_X264)
    key = cluster.create_channel("final", "--transcoding", "always" if is_control else "on_demand")
    url = f"rtmp://{harness.HOST}:1935/live/final?key={key}"
    command = ["ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, "-c", "copy", "-f", "flv"]
    with subprocess.Popen([*command, url]) as publisher:
        try:
            time.sleep(12)
            with harness.open_player("final", cluster.directory) as driver:
                time.sleep(10)
                start_time = driver.execute_script("return performance.timeOrigin") / 1000
                delay_s = driver.execute_script("return shownFrames[1][0]") - start_time
        finally:
            publisher.kill()
    summary = f"the second picture came after {delay_s:.1f} s, expected {MAX_START_DELAY_S} s"
    return delay_s <= MAX_START_DELAY_S, summary


harness.run_test(check_start_delay, cabinet_count=3)
