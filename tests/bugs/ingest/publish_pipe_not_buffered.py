#!/usr/bin/python3
"""`vmesh publish --input -` stops reading its live input during an outage, so frames are lost."""

import subprocess
import time

from harness import (
    drop_packets,
    find_runs,
    list_audio_packets,
    log,
    read_tags,
    run_reproduction,
    count_pictures,
)

OUTAGE_S = 4


def reproduce(cluster, is_control):
    options = ("-b:v", "6M", "-maxrate", "6M", "-bufsize", "2M", "-vf", "noise=alls=60:allf=t")
    clip = cluster.create_clip("clip.flv", 20, options=options, size="320x180")
    tags = read_tags(clip)
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    # A live MPEG-TS feed over UDP, as from a hardware encoder, which cannot wait for its reader.
    receiver = cluster.start_process(
        ["socat", "-u", "UDP-RECV:5000,bind=127.0.0.1,rcvbuf=212992", "-"], stdout=subprocess.PIPE
    )
    publisher = cluster.start_process(
        [
            cluster.vmesh,
            "publish",
            "final",
            "--key",
            key,
            "--input",
            "-",
            "--dir",
            cluster.cluster_directory,
        ],
        stdin=receiver.stdout,
    )
    time.sleep(1)
    encoder = cluster.start_process(
        [
            "ffmpeg",
            "-v",
            "error",
            "-re",
            "-i",
            clip,
            "-c",
            "copy",
            "-f",
            "mpegts",
            "udp://127.0.0.1:5000?pkt_size=1316",
        ]
    )
    time.sleep(7)
    if not is_control:
        log(f"the publisher's uplink is down for {OUTAGE_S} s")
        with drop_packets("tcp dport {7000, 7443}", "tcp sport {7000, 7443}"):
            time.sleep(OUTAGE_S)
    encoder.wait(30)
    time.sleep(1)
    receiver.terminate()
    publisher.wait(30)
    time.sleep(3)
    pictures, audio = cluster.fetch_samples("final")
    runs = find_runs(audio, list_audio_packets(tags))
    return (
        len(pictures) == count_pictures(tags),
        f"{count_pictures(tags)} pictures saved",
        f"{len(pictures)} saved, audio packet runs {runs}, exit status {publisher.returncode}",
    )


run_reproduction(reproduce)
