#!/usr/bin/python3
"""P25, SRT-3: a 3.5 s outage of an SRT publisher that sends 40 Mbit/s of MPEG-TS.

--control sends 10 Mbit/s through the same outage.
"""

import subprocess
import time

import harness


def check_outage(cluster, is_control):
    clip = cluster.create_clip("clip.mp4", 24)
    cluster.start()
    key = cluster.create_channel("feed")["stream_key"]
    time.sleep(1.5)
    url = f"srt://{cluster.nodes[0]['host']}:9000?linger=2&streamid=#!::r=feed,m=publish,s={key}"
    sender = cluster.start_process(
        ["ffmpeg", "-re", "-i", clip, "-c", "copy", "-muxrate", "10M" if is_control else "40M",
         "-f", "mpegts", url], stderr=subprocess.DEVNULL)
    harness.wait_until(lambda: cluster.get_last_sequence("feed") >= 0, 15, "the first segment")
    with harness.drop_packets("udp dport 9000", "udp sport 9000"):
        time.sleep(3.5)
    status = sender.wait(60)
    time.sleep(3)
    picture_count = len(cluster.fetch_samples("feed")[0])
    refusal = cluster.get_channel("feed").get("last_refusal")
    return (status == 0 and picture_count >= 450,
            "the session continues, and saves at least 450 of 720 pictures",
            f"ffmpeg status={status}, picture_count={picture_count}, last_refusal={refusal}")


harness.run_reproduction(check_outage)
