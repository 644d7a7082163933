#!/usr/bin/python3
"""Measures one channel's bytes written per byte retained, and the time of a cold segment read.

The device's figure includes the file system's journal and etcd, and needs an otherwise idle disk.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

from measure_video import SEGMENT_S, Cluster, fetch_resource, generate_clip

DURATION_S = 40


def count_process_bytes(cluster: Cluster) -> int:
    texts = [Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.get_nodes()]
    return sum(int(text.split("write_bytes:")[1].split()[0]) for text in texts)


def count_device_bytes(path: Path) -> int:
    os.sync()
    device = path.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return 512 * int(fields[6])


def count_retained_bytes(cluster: Cluster) -> int:
    return sum(
        int(path.name.split(".")[1]) if path.suffix == ".ref" else path.stat().st_size
        for path in cluster.directory.glob("**/segments/*")
    )


def measure_writes(cluster: Cluster, codec: str, input_options: list[object]) -> None:
    key_path = cluster.directory / "stream-key"
    key_path.write_text(cluster.create_channel("video", "--codec", codec))
    process_bytes, device_bytes = count_process_bytes(cluster), count_device_bytes(key_path)
    cluster.run_command("publish", "video", "--key-file", key_path, *input_options)
    time.sleep(SEGMENT_S)
    retained_bytes = count_retained_bytes(cluster)
    process_ratio = (count_process_bytes(cluster) - process_bytes) / retained_bytes
    device_ratio = (count_device_bytes(key_path) - device_bytes) / retained_bytes
    print(f"{retained_bytes=} {process_ratio=:.2f} {device_ratio=:.2f}")


def evict_cached_pages(directory: Path) -> None:
    for path in [*directory.glob("segments/*"), *directory.glob("extents/*")]:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_cold_reads(cluster: Cluster, extension: str) -> None:
    node = cluster.get_nodes()[0]
    fetch_resource(node, "source/playlist.m3u8")
    durations_ms = []
    for sequence in range(DURATION_S // SEGMENT_S // 2):
        for replica in cluster.get_nodes():
            evict_cached_pages(Path(replica["data_directory"]))
        start_time = time.monotonic()
        fetch_resource(node, f"source/{sequence}.{extension}")
        durations_ms.append(1000 * (time.monotonic() - start_time))
    print(f"cold_read_ms: median={statistics.median(durations_ms):.1f} max={max(durations_ms):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--codec", choices=["synthetic", "h264"], default="synthetic")
    parser.add_argument("--bitrate", type=int, default=6_000_000, help="of a synthetic source")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        input_options = ["--bitrate", options.bitrate, "--duration", f"{DURATION_S}s"]
        if options.codec == "h264":
            generate_clip(clip := Path(directory) / "clip.flv", DURATION_S, 60)
            input_options = ["--input", clip]
        cluster = Cluster(options.vmesh.resolve(), Path(directory) / "cluster")
        with cluster.start_nodes(cabinet_count=3):
            measure_writes(cluster, options.codec, input_options)
        with cluster.start_nodes(cabinet_count=3):  # Empties the nodes' caches.
            measure_cold_reads(cluster, "m4s" if options.codec == "h264" else "seg")


if __name__ == "__main__":
    main()
