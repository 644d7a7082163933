#!/usr/bin/python3
"""PLAY-9 (HLS 6.2.1): a rewind playlist does not change the tags of an entry that it still lists.

The control checks the live playlist instead.
"""

import time

import harness

DATE_TAG = "#EXT-X-PROGRAM-DATE-TIME:"


def parse_dates(playlist):
    """Returns the explicit date of each segment URI, or None."""
    dates, date = {}, None
    for line in playlist.splitlines():
        if line.startswith(DATE_TAG):
            date = line.removeprefix(DATE_TAG)
        elif line.endswith(".m4s"):
            dates[line], date = date, None
    return dates


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final", "--codec", "h264", ladder="96x54:40000")
        cluster.start_publisher("final", key, "--input", harness.create_clip(cluster), "--loop")
        path = "/live/final/source/playlist.m3u8" + ("" if is_control else "?rewind=1")
        first_dates, changes = {}, {}
        for _ in range(24):
            time.sleep(1)
            playlist = harness.fetch_path(cluster.list_hosts()[0], path)
            for uri, date in parse_dates(playlist.text).items():
                if first_dates.setdefault(uri, date) != date:
                    changes[uri] = f"{uri} from {first_dates[uri]} to {date}"
        if len(first_dates) < 9:
            raise harness.SetupError(f"{len(first_dates)} segments were listed, expected 9 or more")
        return (
            not changes,
            "no entry changes its EXT-X-PROGRAM-DATE-TIME",
            f"{len(changes)} of {len(first_dates)} changed: {list(changes.values())[:1]}",
        )


harness.run_test(check_promise)
