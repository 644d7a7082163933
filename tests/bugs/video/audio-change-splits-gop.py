#!/usr/bin/python3
"""VID-6, P20, P26: an MPEG-TS feed changes from stereo to 5.1 at an IDR picture.

That picture also starts a segment. --control keeps the audio format.
"""

import pathlib

import harness


def check_segments(cluster, is_control):
    paths = [harness.create_clip(cluster.get_path("first.ts"), 6, ["-ac", 2]),
             harness.create_clip(cluster.get_path("second.ts"), 6,
                                 ["-ac", 2 if is_control else 6], first_number=180)]
    feed_path = pathlib.Path(cluster.get_path("feed.ts"))
    feed_path.write_bytes(b"".join(pathlib.Path(path).read_bytes() for path in paths))
    key = cluster.create_channel("feed")
    cluster.run_vmesh("publish", "feed", "--key", key, "--input", feed_path)
    holds, summary = harness.check_frame_numbers("feed", 360)
    sequences = [segment.sequence for segment in harness.fetch_segments("feed", "180p")
                 if not segment.audio]
    return holds and not sequences, f"{summary}; segments of 180p without audio: {sequences}"


harness.run_test(check_segments)
