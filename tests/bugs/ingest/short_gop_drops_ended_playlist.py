#!/usr/bin/python3
"""An ended playlist must stay for the retention after the next broadcast begins.

The next broadcast has a keyframe every 1.5 s. In the control it has one every 2 s.
"""

import json
import time

from harness import RtmpClient, read_tags, run_reproduction

RETENTION_S = 70


def reproduce(cluster, is_control):
    options = ("-b:v", "100k", "-g", "60" if is_control else "45")
    tags = read_tags(cluster.create_clip("clip.flv", RETENTION_S + 5, options=options))
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", f"--retention={RETENTION_S}s")["stream_key"]
    first_tags = [tag for tag in tags if tag.time_ms < 6000]
    RtmpClient(cluster.nodes[0], "final", key).start_sending(first_tags, time.monotonic()).join()
    cluster.run_command("channel", "end", "final")
    last_sequence = cluster.get_last_sequence("final", "90p")
    if last_sequence < 0:
        raise RuntimeError("the ended playlist lists no segment")
    start_time = time.monotonic()
    RtmpClient(cluster.nodes[0], "final", key).start_sending(tags, start_time)
    expected = f"200 for the ended playlist during {RETENTION_S} s of the next broadcast"
    while (elapsed_s := time.monotonic() - start_time) < RETENTION_S - 1:
        status, body = cluster.fetch_path("final/90p/playlist.m3u8", timeout_s=1)
        if status >= 400 and (code := json.loads(body)["code"]) != "unavailable":
            segment_status = cluster.fetch_path(f"final/90p/{last_sequence}.m4s")[0]
            got = f"{status} {code} after {elapsed_s:.0f} s; its last segment has {segment_status}"
            return False, expected, got
        time.sleep(0.5)
    return True, expected, "200"


run_reproduction(reproduce)
