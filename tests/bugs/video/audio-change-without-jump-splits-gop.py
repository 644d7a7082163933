#!/usr/bin/python3
"""P20: an MPEG-TS feed changes from stereo to 5.1 at an IDR picture, and its timestamps continue.

That picture also starts a segment. --control keeps the audio format.
"""

import pathlib

import harness


def check_segments(cluster, is_control):
    first_options = ["-ac", 2, "-output_ts_offset", 1]
    second_options = ["-ac", 2 if is_control else 6, "-output_ts_offset", 7]
    paths = [harness.create_clip(cluster.get_path("first.ts"), 6, first_options),
             harness.create_clip(cluster.get_path("second.ts"), 6, second_options,
                                 first_number=180)]
    feed_path = pathlib.Path(cluster.get_path("feed.ts"))
    feed_path.write_bytes(b"".join(pathlib.Path(path).read_bytes() for path in paths))
    key = cluster.create_channel("feed")
    cluster.run_vmesh("publish", "feed", "--key", key, "--input", feed_path)
    holds, summary = harness.check_frame_numbers("feed", 360)
    counts = [len(segment.video) for segment in harness.fetch_segments("feed", "source")]
    return holds and counts == [60] * 6, f"{summary}; pictures in each source segment: {counts}"


harness.run_test(check_segments)
