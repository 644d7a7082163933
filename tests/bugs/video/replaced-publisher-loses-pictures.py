#!/usr/bin/python3
"""P26, VID-5: a new RTMP connection replaces a publisher that uses B-frames.

--control closes the first connection after the same picture, before the second one opens.
"""

import threading
import time

import harness

PICTURE_COUNT = 94  # The last one is a P-frame, whose three B-frames are not sent.


def check_pictures(cluster, is_control):
    options = ["-x264-params", "b-adapt=0"]
    tags = harness.read_flv_tags(harness.create_clip(cluster.get_path("clip.flv"), 4, options))
    indexes = [index for index, tag in enumerate(tags) if harness.is_picture_tag(tag)]
    first_tags = tags[:indexes[PICTURE_COUNT]]
    if not is_control:  # An empty tag with a late send_time keeps the connection open.
        first_tags.append(harness.Tag(8, 0, b"", send_time=60))
    key = cluster.create_channel("live")
    threading.Thread(target=harness.publish_rtmp, args=("live", key, first_tags),
                     daemon=True).start()
    harness.wait_until(lambda: b"#EXTINF" in harness.fetch_path("/live/live/source/playlist.m3u8"),
                       "the first segment")
    time.sleep(3)
    if error := harness.publish_rtmp("live", key, tags):
        raise RuntimeError(f"the second publisher got {error}")
    numbers = {name: [number for _, number in pictures]
               for name, pictures in harness.decode_renditions("live").items()}
    if any(values[-1:] != [119] for values in numbers.values()):
        raise RuntimeError("a rendition lacks the last segment of the second session")
    summary = "; ".join(f"{name}: {harness.format_runs(numbers[name])}" for name in numbers)
    return (all(values == numbers["source"] for values in numbers.values()),
            f"expected the same frames in every rendition, got {summary}")


harness.run_test(check_pictures)
