#!/usr/bin/python3
"""SRT-3, P25: a 1.5 s outage of an SRT feed without audio, whose GOP is 250 frames at 15 fps.

--control sends the same video with audio, through the same outage.
"""

import subprocess
import time

import harness


def check_outage(cluster, is_control):
    clip = cluster.create_clip("clip.mp4", 24, options=("-b:v", "300k", "-g", "250"), fps=15)
    cluster.start()
    key = cluster.create_channel("camera")["stream_key"]
    time.sleep(1.5)
    url = (f"srt://{cluster.nodes[0]['host']}:9000?linger=2"
           f"&streamid=#!::r=camera,m=publish,s={key}")
    sender = cluster.start_process(
        ["ffmpeg", "-re", "-i", clip, "-c", "copy", *([] if is_control else ["-an"]),
         "-f", "mpegts", url], stderr=subprocess.DEVNULL)
    harness.wait_until(lambda: cluster.get_last_sequence("camera") >= 0, 15, "the first segment")
    with harness.drop_packets("udp dport 9000", "udp sport 9000"):
        time.sleep(1.5)
    status = sender.wait(60)
    time.sleep(3)
    picture_count = len(cluster.fetch_samples("camera")[0])
    refusal = cluster.get_channel("camera").get("last_refusal")
    return (status == 0 and picture_count > 110,
            "the session continues with the 110 pictures of the second GOP",
            f"ffmpeg status={status}, picture_count={picture_count}, last_refusal={refusal}")


harness.run_reproduction(check_outage)
