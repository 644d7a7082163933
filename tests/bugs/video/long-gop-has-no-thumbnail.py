#!/usr/bin/python3
"""A live channel that runs only its source has a thumbnail, also with a GOP of 19 s.

--control sends a keyframe every 2 s.
"""

import json
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import harness

FPS, DURATION_S, GOP_DURATION_S = 10, 24, 19


def fetch_outcome():
    try:
        harness.fetch_path("/live/slides/thumbnail.jpg")
        return "picture"
    except urllib.error.HTTPError as error:
        return json.load(error)["code"]


def check_thumbnails(cluster, is_control):
    options = ["-g", FPS * (2 if is_control else GOP_DURATION_S)]
    clip = harness.create_clip(cluster.get_path("clip.flv"), DURATION_S, options, fps=FPS)
    key = cluster.create_channel("slides", "--transcoding", "on_demand")
    outcomes = []
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(
            harness.publish_rtmp, "slides", key, harness.read_flv_tags(clip)
        )
        harness.wait_until(lambda: fetch_outcome() == "picture", "the first thumbnail")
        while not publisher.done():
            outcomes.append(fetch_outcome())
            time.sleep(1)
    if error := publisher.result():
        raise RuntimeError(f"the publisher failed: {error}")
    return (
        "no_picture" not in outcomes,
        f"expected a picture for each request, got {harness.format_runs(outcomes)}",
    )


harness.run_test(check_thumbnails)
