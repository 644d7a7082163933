#!/usr/bin/python3
"""If the main publisher disconnects, a backup of the same bitstream that is 2 s late loses frames.
"""

import time

from harness import (
    RtmpClient,
    count_pictures,
    find_runs,
    list_audio_packets,
    read_tags,
    run_reproduction,
)

MAIN_DURATION_MS = 10_300


def reproduce(cluster, is_control):
    backup_delay_s = 0.3 if is_control else 2
    tags = read_tags(cluster.create_clip("clip.flv", 16))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    main = RtmpClient(cluster.nodes[0], "final", key)
    backup = RtmpClient(cluster.nodes[1], "final", key, "backup")
    start_time = time.monotonic()
    main.start_sending([tag for tag in tags if tag.time_ms < MAIN_DURATION_MS], start_time)
    backup.start_sending(tags, start_time + backup_delay_s).join()
    time.sleep(4)
    pictures, audio = cluster.fetch_samples("final")
    runs = find_runs(audio, list_audio_packets(tags))
    playlist = cluster.fetch_path("final/source/playlist.m3u8")[1].decode()
    discontinuity_count = playlist.splitlines().count("#EXT-X-DISCONTINUITY")
    return (
        len(runs) == 1 and len(pictures) == count_pictures(tags) and discontinuity_count == 0,
        f"{count_pictures(tags)} pictures, one run of audio packet indexes, 0 discontinuities",
        f"{len(pictures)} pictures, the runs {runs}, {discontinuity_count} discontinuities",
    )


run_reproduction(reproduce)
