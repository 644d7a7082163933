#!/usr/bin/python3
"""After a 2 s quorum outage, a paced RTMP publisher is disconnected for sending no frame."""

import subprocess
import time

from harness import drop_packets, log, run_reproduction


def reproduce(cluster, is_control):
    clip = cluster.create_clip(
        "clip.flv", 20, options=("-b:v", "3M", "-vf", "noise=alls=60:allf=t")
    )
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    replicas = cluster.get_channel("final")["replicas"]
    node = next(node for node in cluster.nodes if node["id"] not in replicas)
    # Without -re, the node's pacing makes this publisher real-time.
    publisher = cluster.start_process(
        [
            "ffmpeg",
            "-v",
            "error",
            "-stream_loop",
            "-1",
            "-i",
            clip,
            "-c",
            "copy",
            "-f",
            "flv",
            f"rtmp://{node['host']}/live/final?key={key}",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    time.sleep(8)
    if not is_control:
        log(f"{node['id']} loses its quorum for 2 s")
        with drop_packets(
            f"ip saddr {node['host']} udp dport 7100", f"ip daddr {node['host']} udp dport 7100"
        ):
            time.sleep(2)
    try:
        errors = publisher.communicate(timeout=25)[1]
    except subprocess.TimeoutExpired:
        return True, "the publisher stays connected", "it is connected 25 s later"
    log(f"ffmpeg: {errors.splitlines()[0]}")
    refusal = cluster.get_channel("final").get("last_refusal")
    return (
        False,
        "the publisher stays connected",
        f"ffmpeg exit status {publisher.returncode}, last_refusal={refusal}",
    )


run_reproduction(reproduce)
