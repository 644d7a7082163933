#!/usr/bin/python3
"""With a still picture, the switch to a slightly late backup of the same bitstream repeats sound.
"""

import time

from harness import (
    RtmpClient,
    count_pictures,
    find_runs,
    list_audio_packets,
    log,
    read_tags,
    run_reproduction,
)

BACKUP_DELAY_S = 0.3
MAIN_DURATION_MS = 13_000


def reproduce(cluster, is_control):
    video = "testsrc2" if is_control else "smptebars"
    tags = read_tags(cluster.create_clip("clip.flv", 20, video=video, options=("-crf", "23")))
    cluster.start()
    key = cluster.create_channel("radio")["stream_key"]
    main = RtmpClient(cluster.nodes[0], "radio", key)
    backup = RtmpClient(cluster.nodes[1], "radio", key, "backup")
    start_time = time.monotonic()
    main.start_sending([tag for tag in tags if tag.time_ms < MAIN_DURATION_MS], start_time)
    backup.start_sending(tags, start_time + BACKUP_DELAY_S).join()
    time.sleep(4)
    pictures, audio = cluster.fetch_samples("radio")
    runs = find_runs(audio, list_audio_packets(tags))
    playlist = cluster.fetch_path("radio/source/playlist.m3u8")[1].decode()
    log(f"the playlist has {playlist.splitlines().count('#EXT-X-DISCONTINUITY')} discontinuities")
    return (
        len(runs) == 1 and len(pictures) == count_pictures(tags),
        f"{count_pictures(tags)} pictures, and one run of audio packet indexes",
        f"{len(pictures)} pictures, and the runs {runs}",
    )


run_reproduction(reproduce)
