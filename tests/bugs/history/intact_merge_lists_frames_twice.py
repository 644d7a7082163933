#!/usr/bin/python3
"""B5, P7: with three intact disks, a merge must list each acknowledged frame once.

One replica is down. The other two lose power while the primary's node has the commit record of a
segment and its peer does not. That peer and the first replica merge, and then the primary's node
returns. The link delay and the longer `lease_duration` only widen the interval. The control loses
power after the segment is listed.
"""

import json
import time
from collections import defaultdict

import harness
import synthetic
from harness import Cluster, Publisher, SetupError, fetch, fetch_playlist, wait_until

NODE_OPTIONS = ["log_level=debug", "lease_duration=4s", "progress_timeout=6s"]


def has_event(cluster, processes, **fields):
    paths = [cluster.directory / process["id"] / "log.jsonl" for process in processes]
    lines = [line for path in paths for line in path.read_text().splitlines()]
    lines = [line for line in lines if fields["event"] in line and line.endswith("}")]
    return any(fields.items() <= json.loads(line).items() for line in lines)


def list_frame_paths(node):
    """Return the listed source segments that contain each frame index."""
    frame_paths = defaultdict(list)
    for name in ("source", "source.2"):
        path = f"match/{name}/playlist.m3u8?rewind=1"
        for sequence in wait_until(lambda: fetch_playlist(node, path), 30, path)["segments"]:
            status, body = fetch(node, f"match/{name}/{sequence}.seg")
            if status != 200:
                raise SetupError(f"{name}/{sequence}.seg has status={status}")
            segment = synthetic.parse_segment(body)
            for offset in range(len(segment.salts)):
                frame_paths[segment.first_frame_index + offset].append(f"{name}/{sequence}.seg")
    return frame_paths


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1, NODE_OPTIONS, ["merge_timeout=5s"]) as cluster:
        key = cluster.create_channel("match")
        primary_id = cluster.get_channel("match")["renditions"]["source"]["primary"]
        primary, survivor, lagging = sorted(cluster.nodes, key=lambda n: n["id"] != primary_id)
        publisher = Publisher("match", key, [survivor], 9000)
        wait_until(lambda: fetch(survivor, "match/source/1.seg")[0] == 200, 40, "segment 1")
        cluster.set_links(extra_delays_ms={primary_id: 400})
        time.sleep(2)
        cluster.kill_processes([lagging])
        path = "match/source/playlist.m3u8"
        sequence = wait_until(lambda: fetch_playlist(survivor, path), 20, path)["end"] + 1
        if is_control:
            path = f"match/source/{sequence}.seg"
            wait_until(lambda: fetch(survivor, path)[0] == 200, 20, path)
        else:
            fields = {"event": "segment_synced", "rendition": "source", "sequence": sequence}
            wait_until(lambda: has_event(cluster, [survivor], **fields), 20, "segment_synced")
            cluster.add_partition("fault", [primary], "out", [survivor])
            time.sleep(1.2)
        cluster.kill_processes(cluster.nodes)
        cluster.erase_evidence(cluster.nodes)
        if not is_control:
            cluster.delete_rules("fault")
        cluster.set_links()
        cluster.start_processes([survivor, lagging])
        wait_until(lambda: fetch_playlist(survivor, "match/source.2/playlist.m3u8"), 90, "a merge")
        cluster.start_processes([primary])
        path = "match/source/playlist.m3u8"
        wait_until(lambda: (fetch_playlist(survivor, path) or {}).get("ended"), 40, "the end tag")
        frame_paths = list_frame_paths(survivor)
        indexes = [i for i in range(publisher.acknowledged_count) if len(frame_paths[i]) != 1]
        return (
            not indexes,
            f"each of {publisher.acknowledged_count} acknowledged frames in one source segment",
            f"{len(indexes)} other frames"
            + "".join(f", such as {index} in {frame_paths[index]}" for index in indexes[:1]),
        )


harness.run_script(check_promise)
