#!/usr/bin/python3
"""Measures the segment delay while ffmpeg's tee feeds two nodes, and the one on air is cut off.

The output of the last loss stays dead for 40 s, which overflows its queue in ffmpeg. With
--independent, two processes send different bitstreams instead.
"""

import argparse
import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from emulated_network import TOPOLOGIES, EmulatedNetwork
from measure_rtmp_stall import run_process
from measure_video import FFMPEG, FPS, SEGMENT_S, Cluster, fetch_resource, run_program

FIFO_OPTIONS = ("queue_size=1000:drop_pkts_on_overflow=1:attempt_recovery=1:recover_any_error=1"
                ":recovery_wait_time=1:restart_with_keyframe=1")
LADDER = "144p:200000:1000"
PERIOD_SEGMENT_COUNT = 4
LOSS_S = 3
DEAD_SEGMENT_COUNT = 20


def list_checksums(path: Path) -> list[str]:
    text = run_program(*FFMPEG, "-i", path, *"-an -c copy -f framecrc -".split())
    return [line.split(",")[5] for line in text.splitlines() if not line.startswith("#")]


def generate_clip(path: Path, seed: int) -> Path:
    """A small picture at 6 Mbit/s, which loads the network but not the transcoder."""
    graph = f"testsrc2=s=640x360:r={FPS},noise=c0s=20:c0f=t:c0_seed={seed};sine=r=48000"
    run_program(*FFMPEG, "-filter_complex", graph,
                *"-c:v libx264 -preset veryfast -b:v 6M -maxrate 6M -bufsize 6M -c:a aac".split(),
                "-g", SEGMENT_S * FPS, "-sc_threshold", 0, "-t", 4 * SEGMENT_S, path)
    return path


def follow_source(node: Any, end_time: float) -> tuple[bytes, list[tuple[float, float]]]:
    """Return the MP4 file, and each segment's arrival time with its lag behind the media time."""
    data, media_s = b"", 0.0
    arrivals: list[tuple[float, float]] = []
    while time.monotonic() < end_time:
        name = f"{len(arrivals)}.m4s"
        playlist = fetch_resource(node, f"source/playlist.m3u8?_HLS_msn={len(arrivals)}").decode()
        data = data or fetch_resource(node, "source/" + playlist.split('"')[1])
        data += fetch_resource(node, f"source/{name}")
        media_s += float(playlist.partition(f",\n{name}")[0].rpartition(":")[2])
        arrivals.append((time.monotonic(), time.monotonic() - media_s))
    return data, arrivals


def measure_switches(cluster: Cluster, network: EmulatedNetwork, clips: list[Path],
                     switch_count: int) -> None:
    with contextlib.ExitStack() as stack:
        stack.enter_context(cluster.start_nodes())
        stream_key = cluster.create_channel("video", "--codec", "h264", "--ladder", LADDER)
        stack.enter_context(network.impair_links(cluster))
        replicas = cluster.show_channel()["replicas"]
        nodes = {node["id"]: node for node in cluster.get_nodes() if node["id"] not in replicas}
        *ingest_nodes, viewer = nodes.values()
        urls = [f"rtmp://{node['host']}/live/video?key={stream_key}&role={role}"
                for node, role in zip(ingest_nodes, ("main", "backup"))]
        if len(clips) == 1:
            stack.enter_context(run_process(
                *FFMPEG, "-re", "-stream_loop", -1, "-i", clips[0], "-map", 0, "-c", "copy",
                "-f", "tee", "-use_fifo", 1, "-fifo_options", FIFO_OPTIONS,
                "|".join(f"[f=flv]{url}" for url in urls)))
        else:
            for clip, url in zip(clips, urls):
                stack.enter_context(run_process(*FFMPEG, "-re", "-stream_loop", -1, "-i", clip,
                                                "-c", "copy", "-f", "flv", url))
        period_s = SEGMENT_S * (PERIOD_SEGMENT_COUNT + 1 / switch_count)
        fault_times = [time.monotonic() + period_s * (index + 1) for index in range(switch_count)]
        end_time = fault_times[-1] + SEGMENT_S * DEAD_SEGMENT_COUNT
        future = stack.enter_context(ThreadPoolExecutor()).submit(follow_source, viewer, end_time)
        for fault_time in fault_times:
            time.sleep(fault_time - time.monotonic())
            on_air = nodes[cluster.show_channel()["ingest"]]
            with network.cut_cabinet(cluster, on_air):
                time.sleep(LOSS_S if fault_time < fault_times[-1] else end_time - fault_time)
        data, arrivals = future.result()

    def get_added_delay(start_time: float, duration_s: float) -> float:
        lags = [lag for arrival, lag in arrivals if 0 <= arrival - start_time < duration_s]
        return max(lags) - [lag for arrival, lag in arrivals if arrival < start_time][-1]

    delays = [get_added_delay(fault_time, period_s) for fault_time in fault_times]
    print("added_delay_s by switch:", *(f"{delay:.2f}" for delay in delays))
    dead_delay = get_added_delay(fault_times[-1] + period_s, SEGMENT_S * DEAD_SEGMENT_COUNT)
    print(f"added_delay_s with a dead output: {dead_delay:.2f}")
    if len(clips) == 1:
        output = clips[0].with_name("output.mp4")
        output.write_bytes(data)
        actual, expected = list_checksums(output), list_checksums(clips[0])
        difference_count = sum(value != expected[index % len(expected)]
                               for index, value in enumerate(actual))
        expected_count = len(arrivals) * SEGMENT_S * FPS
        print(f"frame_count={len(actual)}, {expected_count=}, {difference_count=}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--switches", type=int, default=20, help="spread over a segment's phases")
    parser.add_argument("--network", choices=TOPOLOGIES, default="loopback")
    parser.add_argument("--independent", action="store_true")
    options = parser.parse_args()
    network = EmulatedNetwork(options.network)
    with tempfile.TemporaryDirectory() as directory:
        clips = [generate_clip(Path(directory) / f"{seed}.flv", seed)
                 for seed in range(1 + options.independent)]
        cluster = Cluster(options.vmesh.resolve(), Path(directory) / "cluster")
        measure_switches(cluster, network, clips, options.switches)


if __name__ == "__main__":
    main()
