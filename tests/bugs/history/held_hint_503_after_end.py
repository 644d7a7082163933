#!/usr/bin/python3
"""A held request for the preload hint must get 404 when `channel end` ends the playlist first.

The publisher pauses after exactly two segments, so the hint is part 0 of the third.
In the control it pauses within the third segment.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import Cluster, Publisher, describe_response, fetch, fetch_playlist, wait_until


def check_promise(build_directory, is_control):
    frame_count, hint = (150, "2.3.seg") if is_control else (120, "2.0.seg")
    with Cluster(build_directory, 3, 1) as cluster, ThreadPoolExecutor() as executor:
        key, node = cluster.create_channel("match", "--low-latency"), cluster.nodes[0]

        def get_playlist_field(name):
            return (fetch_playlist(node, "match/source/playlist.m3u8") or {}).get(name)

        Publisher("match", key, cluster.nodes, frame_count, send_end=False).join(30)
        wait_until(lambda: get_playlist_field("hint") == hint, 5, f"hint={hint}")
        start_time = time.monotonic()
        request = executor.submit(fetch, node, f"match/source/{hint}", 10)
        time.sleep(0.2)
        cluster.run_command("channel", "end", "match")
        wait_until(lambda: get_playlist_field("ended"), start_time + 5 - time.monotonic(),
                   "EXT-X-ENDLIST")
        status, body = request.result()
        return (status == 404, f"404 for {hint} when the playlist ends",
                f"{describe_response(status, body)} after {time.monotonic() - start_time:.1f} s")


harness.run_script(check_promise)
