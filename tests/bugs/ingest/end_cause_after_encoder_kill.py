#!/usr/bin/python3
"""K11, OBS-3: `last_end` must distinguish a killed RTMP encoder from one that unpublishes.

ffmpeg gets SIGKILL. In the control it gets SIGINT, and unpublishes.
"""

import signal

from harness import run_reproduction, wait_until


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.flv", 50, fps=10)
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final")["stream_key"]
    url = f"rtmp://{cluster.nodes[0]['host']}/live/final?key={key}"
    encoder = cluster.start_process(
        ["ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", "-f", "flv", url]
    )
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 45, "segment 0")
    encoder.send_signal(signal.SIGINT if is_control else signal.SIGKILL)
    last_end = wait_until(lambda: cluster.get_channel("final").get("last_end"), 60, "last_end")
    holds = (last_end["cause"] == "broadcaster_ended") == is_control
    return holds, "broadcaster_ended only after an unpublish", last_end


run_reproduction(reproduce)
