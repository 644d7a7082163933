#!/usr/bin/python3
"""REW-2, B6: EXT-X-MEDIA-SEQUENCE of a rewind playlist never decreases from node to node.

The publisher is absent for 11 s and returns. The control has no such gap.
"""

import itertools
import time

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "2,1,1,1") as cluster:
        key = cluster.create_channel("final", "--retention", "20s")
        cluster.publish_frames("final", key, 900)
        time.sleep(0 if is_control else 11)
        cluster.start_publisher("final", key)
        time.sleep(3)
        regressions, previous = [], None
        deadline = time.monotonic() + 16
        for host, is_plain in zip(itertools.cycle(cluster.list_hosts()), itertools.cycle((1, 0))):
            if time.monotonic() > deadline:
                break
            # As documented, a viewer names the last segment that it has seen.
            query = "" if is_plain or not previous else f"&_HLS_msn={previous[1]}"
            response = harness.fetch_path(host, f"/live/final/source/playlist.m3u8?rewind=1{query}")
            if sequences := harness.list_sequences(response.text):
                current = (sequences[0], sequences[-1])
                if previous and current[0] < previous[0]:
                    regressions.append(f"{previous} then {current}")
                previous = current
            time.sleep(0.02)
        if not previous:
            raise harness.SetupError("no rewind playlist was served")
        return not regressions, "no decrease of the first listed segment", regressions[:6]


harness.run_test(check_promise)
