#!/usr/bin/python3
"""A backup of the same bitstream, 6 s late, repeats media if the main one fails soon after it
connects.
"""

import time

from harness import (
    VIDEO,
    RtmpClient,
    count_pictures,
    find_runs,
    list_audio_packets,
    read_tags,
    run_reproduction,
)

BACKUP_DELAY_S = 6
MAIN_DURATION_MS = 19_000


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 24))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    main = RtmpClient(cluster.nodes[0], "final", key)
    start_time = time.monotonic()
    main_tags = [tag for tag in tags if tag.time_ms < MAIN_DURATION_MS]
    main.start_sending(main_tags, start_time, closes=False)
    # The backup connects, at a keyframe, 3 s before the main publisher stalls; in the control, 9 s.
    first_time_ms = 4000 if is_control else 10_000
    first_index = next(
        index
        for index, tag in enumerate(tags)
        if tag.kind == VIDEO and tag.body[0] == 0x17 and tag.time_ms >= first_time_ms
    )
    time.sleep(start_time + BACKUP_DELAY_S + first_time_ms / 1000 - time.monotonic())
    backup = RtmpClient(cluster.nodes[1], "final", key, "backup")
    headers = [tag for tag in tags if not tag.is_media]
    backup.start_sending(headers + tags[first_index:], start_time + BACKUP_DELAY_S).join()
    time.sleep(4)
    pictures, audio = cluster.fetch_samples("final")
    runs = find_runs(audio, list_audio_packets(tags))
    return (
        len(runs) == 1 and len(pictures) == count_pictures(tags),
        f"{count_pictures(tags)} pictures, and one run of audio packet indexes",
        f"{len(pictures)} pictures, and the runs {runs}",
    )


run_reproduction(reproduce)
