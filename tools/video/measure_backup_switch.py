#!/usr/bin/python3
"""Measures the segment delay while ffmpeg's tee feeds two nodes, and the one on air is paused.

The output of the last pause stays dead for 40 s, which overflows its queue in ffmpeg.
"""

import argparse
import contextlib
import os
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_rtmp_stall import run_process
from measure_video import (
    FFMPEG,
    FPS,
    SEGMENT_S,
    Cluster,
    follow_rendition,
    generate_clip,
    run_program,
)

FIFO_OPTIONS = ("queue_size=1000:drop_pkts_on_overflow=1:attempt_recovery=1:recover_any_error=1"
                ":recovery_wait_time=1:restart_with_keyframe=1")
PERIOD_SEGMENT_COUNT = 4
PAUSE_S = 3
DEAD_SEGMENT_COUNT = 20


def list_checksums(path: Path) -> list[str]:
    text = run_program(*FFMPEG, "-i", path, *"-an -c copy -f framecrc -".split())
    return [line.split(",")[5] for line in text.splitlines() if not line.startswith("#")]


def measure_switches(cluster: Cluster, clip: Path, switch_count: int) -> None:
    with cluster.start_channel() as stream_key, contextlib.ExitStack() as stack:
        replicas = cluster.show_channel()["replicas"]
        *ingest_nodes, viewer = [node for node in cluster.get_nodes() if node["id"] not in replicas]
        outputs = [f"[f=flv]rtmp://{node['host']}/live/video?key={stream_key}&role={role}"
                   for node, role in zip(ingest_nodes, ("main", "backup"))]
        stack.enter_context(run_process(
            *FFMPEG, "-re", "-stream_loop", -1, "-i", clip, *"-map 0 -c copy -f tee".split(),
            "-use_fifo", 1, "-fifo_options", FIFO_OPTIONS, "|".join(outputs)))
        start_time = time.monotonic()
        segment_count = PERIOD_SEGMENT_COUNT * switch_count + DEAD_SEGMENT_COUNT
        executor = stack.enter_context(ThreadPoolExecutor())
        future = executor.submit(follow_rendition, viewer, "source", segment_count)
        for index in range(switch_count):
            fault_time = SEGMENT_S * (PERIOD_SEGMENT_COUNT * (index + 1) + index / switch_count)
            time.sleep(start_time + fault_time - time.monotonic())
            pid = ingest_nodes[index % 2]["pid"]
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_S if index + 1 < switch_count else SEGMENT_S * DEAD_SEGMENT_COUNT)
            os.kill(pid, signal.SIGCONT)
        data, delays = future.result()
    output = clip.with_name("output.mp4")
    output.write_bytes(data)
    actual, expected = list_checksums(output), list_checksums(clip)
    difference_count = sum(value != expected[index % len(expected)]
                           for index, value in enumerate(actual))
    print(f"frame_count={len(actual)} of {segment_count * SEGMENT_S * FPS}, {difference_count=}")
    delays = [delay - statistics.median(delays) for delay in delays]
    worst = [max(delays[PERIOD_SEGMENT_COUNT * (index + 1):][:PERIOD_SEGMENT_COUNT])
             for index in range(switch_count)]
    print("added_delay_s by switch:", *(f"{delay:.2f}" for delay in worst))
    print(f"added_delay_s with a dead output: {max(delays[-DEAD_SEGMENT_COUNT + 3:]):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--switches", type=int, default=20, help="spread over a segment's phases")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        clip = Path(directory) / "clip.flv"
        generate_clip(clip, 4 * SEGMENT_S, SEGMENT_S * FPS)
        cluster = Cluster(options.vmesh.resolve(), Path(directory) / "cluster")
        measure_switches(cluster, clip, options.switches)


if __name__ == "__main__":
    main()
