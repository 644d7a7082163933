#!/usr/bin/python3
"""P20, P26: an MPEG-TS feed changes from stereo to 5.1 at an IDR picture, with a 67 ms overlap.

ffmpeg gives that overlap if only the second file has -output_ts_offset. --control has none.
"""

import pathlib

import harness


def check_segments(cluster, is_control):
    first_options = ["-ac", 2, "-output_ts_offset", 1 if is_control else 0]
    second_options = ["-ac", 6, "-output_ts_offset", 7 if is_control else 6]
    paths = [harness.create_clip(cluster.get_path("first.ts"), 6, first_options),
             harness.create_clip(cluster.get_path("second.ts"), 6, second_options,
                                 first_number=180)]
    feed_path = pathlib.Path(cluster.get_path("feed.ts"))
    feed_path.write_bytes(b"".join(pathlib.Path(path).read_bytes() for path in paths))
    key = cluster.create_channel("feed")
    cluster.run_vmesh("publish", "feed", "--key", key, "--input", feed_path)
    holds, summary = harness.check_frame_numbers("feed", 360)
    counts = [len(segment.video) for segment in harness.fetch_segments("feed", "source")]
    return holds, f"{summary}; pictures in each source segment: {counts}"


harness.run_test(check_segments)
