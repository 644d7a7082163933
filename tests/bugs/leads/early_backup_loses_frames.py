#!/usr/bin/python3
"""A 4 s quorum outage must lose and repeat nothing, also with a same-bitstream backup 8 s ahead.

Both publishers stay connected, and send in real time. The bug shows if the backup claims the log
first after the outage, so 12 channels run at once. The control's backups are 5 s ahead.
"""

import time

from harness import (
    RtmpClient,
    count_pictures,
    drop_packets,
    find_runs,
    list_audio_packets,
    read_tags,
    run_reproduction,
)

OUTAGE_START_S, OUTAGE_S, BACKUP_FIRST_TIME_MS = 10.3, 4, 10_000


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 32))
    backup_tags = [tag for tag in tags if not tag.is_media or tag.time_ms >= BACKUP_FIRST_TIME_MS]
    cluster.start()
    keys = {
        f"final{index}": cluster.create_channel(f"final{index}")["stream_key"]
        for index in range(12)
    }
    mains = [RtmpClient(node, *entry) for node, entry in zip(cluster.nodes * 3, keys.items())]
    start_time = time.monotonic()
    threads = [main.start_sending(tags, start_time) for main in mains]
    time.sleep(1)
    for node, entry in zip(reversed(cluster.nodes * 3), keys.items()):
        RtmpClient(node, *entry, "backup").start_sending(
            backup_tags, start_time - (5 if is_control else 8)
        )
    time.sleep(start_time + OUTAGE_START_S - time.monotonic())
    with drop_packets("udp dport 7100"):
        time.sleep(OUTAGE_S)
    for thread in threads:
        thread.join()
    time.sleep(12)
    results = []
    for channel in keys:
        pictures, audio = cluster.fetch_samples(channel)
        results.append((len(pictures), find_runs(audio, list_audio_packets(tags))))
    return (
        all(count == count_pictures(tags) and len(runs) == 1 for count, runs in results),
        f"{count_pictures(tags)} pictures and one run of audio packet indexes per channel",
        results,
    )


run_reproduction(reproduce)
