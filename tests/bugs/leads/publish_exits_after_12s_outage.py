#!/usr/bin/python3
"""`vmesh publish` must survive an uplink outage that is shorter than its documented 30 s."""

import subprocess
import time

from harness import count_pictures, drop_packets, read_tags, run_reproduction


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.flv", 24)
    picture_count = count_pictures(read_tags(clip))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    publisher = cluster.start_process(
        [
            cluster.vmesh,
            "publish",
            "final",
            "--key",
            key,
            "--input",
            clip,
            "--dir",
            cluster.cluster_directory,
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(5)
    with drop_packets("tcp dport {7000, 7443}", "tcp sport {7000, 7443}"):
        time.sleep(7 if is_control else 12)
    last_line = publisher.communicate(timeout=60)[0].splitlines()[-1]
    time.sleep(3)
    saved_count = len(cluster.fetch_samples("final")[0])
    return (
        (publisher.returncode, saved_count) == (0, picture_count),
        f"exit status 0, {picture_count} pictures",
        f"exit status {publisher.returncode}, {saved_count} pictures, {last_line!r}",
    )


run_reproduction(reproduce)
