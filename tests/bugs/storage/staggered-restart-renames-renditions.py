#!/usr/bin/python3
"""If replicas restart over 20 s apart, the first one trims frames that renditions still need.

All nodes and controllers are killed, and keep their disks and evidence. The second cabinet starts
23 s after the first, and the third 4 s later. In the control run the outage is equally long, but
the first two cabinets start together. Not every trial shows the defect, so up to 8 trials run, 4 at
a time.
"""

import itertools
import subprocess
import sys
import time

from harness import list_segment_numbers, log_message, require_condition, run_script

CHANNELS = [f"channel{index}" for index in range(3)]  # More would rotate the log within 31 s.
LADDER = "160x90:100000:500,128x72:80000:500,96x54:60000:500"


def count_late_takeovers(statuses, start_order):
    """Count the renditions that the first node takes over later than their channel's source."""
    first_node, _, last_node = start_order
    return sum(
        rendition["standbys"] == [last_node, first_node]
        for status in statuses
        if status["renditions"]["source"]["standbys"][0] != last_node
        for rendition in status["renditions"].values()
    )


def run_scenario(cluster, is_control):
    clip_path = cluster.root / "clip.flv"
    subprocess.check_call(
        [
            "ffmpeg",
            "-nostdin",
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            "testsrc=s=320x180:r=30",
            "-f",
            "lavfi",
            "-i",
            "sine",
            "-t",
            "37",
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-pix_fmt",
            "yuv420p",
            "-g",
            "60",
            "-c:a",
            "aac",
            clip_path,
        ]
    )
    cluster.start_cluster(3, uses_timer_encoders=False)
    stream_keys = {
        name: cluster.create_channel(name, "--codec", "h264", ladder=LADDER) for name in CHANNELS
    }
    for name, stream_key in stream_keys.items():
        subprocess.Popen(
            [
                cluster.binary,
                "publish",
                name,
                "--key",
                stream_key,
                "--input",
                clip_path,
                "--dir",
                cluster.directory,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    time.sleep(31)
    statuses = [cluster.show_channel(name) for name in CHANNELS]
    require_condition(
        all(status["state"] == "live" for status in statuses), "a channel is not live"
    )
    start_order = max(
        itertools.permutations(cluster.node_ids),
        key=lambda order: count_late_takeovers(statuses, order),
    )
    log_message(
        f"start_order={start_order} "
        f"late_takeover_count={count_late_takeovers(statuses, start_order)}"
    )
    for process_id, process in cluster.processes.items():
        if process["role"] != "etcd":
            cluster.stop_process(process_id)
    for node_id, delay_s in zip(start_order, (23, 0, 4) if is_control else (0, 23, 4)):
        time.sleep(delay_s)
        cluster.start_process(node_id)
        cluster.start_process(node_id.replace("n1", "controller"))
    time.sleep(15)
    failures, rendition_count = [], 0
    for name in CHANNELS:
        source_numbers = list_segment_numbers(
            cluster.fetch_path("c2-n1", f"{name}/source/playlist.m3u8")[1]
        )
        for rendition, state in cluster.show_channel(name)["renditions"].items():
            rendition_count += 1
            status, body = cluster.fetch_path("c2-n1", f"{name}/{rendition}/playlist.m3u8")
            if list_segment_numbers(body) != source_numbers:
                missing_numbers = [
                    number
                    for number in source_numbers
                    if all(
                        cluster.fetch_path("c2-n1", f"{name}/{prefix}/{number}.m4s")[0] != 200
                        for prefix in (rendition, state["name"])
                    )
                ]
                log_message(
                    f"{name}/{rendition}: playlist status={status}, new name={state['name']}, "
                    f"segments under neither name={missing_numbers}"
                )
                failures.append(f"{name}/{state['name']}")
    return (
        not failures,
        f"all {rendition_count} renditions keep their names and list the same segments",
        f"{len(failures)} differ: {failures}",
    )


def run_trials():
    results = []
    while len(results) < (4 if "--control" in sys.argv else 8) and all(
        status != 1 for status, _ in results
    ):
        trials = [
            subprocess.Popen(
                [sys.executable, "-B", *sys.argv, "--trial"], stdout=subprocess.PIPE, text=True
            )
            for _ in range(4)
        ]
        for trial in trials:
            output = trial.communicate()[0]
            results.append((trial.returncode, output))
    print(f"trial exit statuses={[status for status, _ in results]}")
    status, output = min(results, key=lambda result: {1: 0, 0: 1}.get(result[0], 2))
    print(output, end="")
    sys.exit(status)


if "--trial" in sys.argv:
    run_script(run_scenario)
else:
    run_trials()
