#!/usr/bin/python3
"""VID-12: a worker that ends with SIGPROF, as at its CPU limit, causes no black picture.

--control sends no signal.
"""

import signal
import threading

import harness


def check_pictures(cluster, is_control):
    tags = harness.read_flv_tags(harness.create_clip(cluster.get_path("clip.flv"), 10))
    key = cluster.create_channel("final")
    if not is_control:
        threading.Timer(4.6, harness.kill_workers, [cluster, signal.SIGPROF]).start()
    if error := harness.publish_rtmp("final", key, tags):
        raise RuntimeError(f"the node refused the stream: {error}")
    holds, summary = True, {}
    for name, pictures in harness.decode_renditions("final").items():
        numbers = [number for _, number in pictures]
        holds &= len(numbers) == 300 and not {"black", "corrupt"} & set(numbers)
        summary[name] = harness.format_runs(list(dict.fromkeys(numbers)))
    return holds, f"expected 300 pictures and no black one, got the distinct pictures {summary}"


harness.run_test(check_pictures)
