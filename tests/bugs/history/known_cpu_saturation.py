#!/usr/bin/python3
"""A cluster that lacks CPU must shed renditions or refuse, and keep the lowest advancing (B8, P9).

24 low-latency channels start on six nodes that share one core. The control has 2 channels.
"""

import contextlib
import os
import time
from pathlib import Path

import harness
from harness import Cluster, Publisher, fetch_playlist


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 6, 1) as cluster:
        names = [f"channel{index}" for index in range(2 if is_control else 24)]
        keys = [cluster.create_channel(name, "--low-latency") for name in names]
        for process in cluster.nodes:
            for path in Path(f"/proc/{process['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(path.name), {max(os.sched_getaffinity(0))})
        publishers = [
            Publisher(name, key, cluster.nodes[index % 6 :] + cluster.nodes, 2400, fps=60)
            for index, (name, key) in enumerate(zip(names, keys))
        ]
        time.sleep(30)
        lags_s = []
        for publisher in publishers[:4]:
            playlist = fetch_playlist(cluster.nodes[0], f"{publisher.channel}/360p/playlist.m3u8")
            if playlist:
                lags_s.append(time.monotonic() - publisher.start_time - 2 * playlist["end"] - 2)
        lags_s += [
            time.monotonic() - item.start_time - item.acknowledged_count / 60 for item in publishers
        ]
        return (
            max(lags_s) <= 4,
            "acknowledgements and the lowest rendition at most 4 s late",
            f"{max(lags_s):.1f} s",
        )


harness.run_script(check_promise)
