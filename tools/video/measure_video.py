#!/usr/bin/python3
"""Measures an H.264 channel on a local cluster: CPU and quality beside ffmpeg, or failover delay.

The input is a generated 1080p30 clip with the settings of OBS. See docs/performance.md.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

FPS = 30
SEGMENT_S = 2
MAX_ATTEMPT_COUNT = 100
LADDER = {"720p": ("1280:720", 3_000_000), "480p": ("854:480", 1_500_000),
          "360p": ("640:360", 750_000)}
FFMPEG = ["ffmpeg", "-nostdin", "-nostats", "-y"]


def run_program(*arguments: object) -> str:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(f"{arguments} exited with status={result.returncode}: {result.stderr}")
    return result.stdout or result.stderr


def generate_clip(path: Path, seconds: int, gop_frames: int) -> None:
    """A test pattern over a scrolling texture, with grain, so that every bitrate binds."""
    graph = (
        f"nullsrc=s=480x270:r={FPS},geq=lum='random(1)*255':cb=128:cr=128,trim=end_frame=1,"
        "scale=1920:1080,gblur=sigma=3,loop=-1:1,scroll=h=0.002:v=0.001[texture];"
        f"testsrc2=s=1920x1080:r={FPS}[pattern];"
        "[texture][pattern]blend=all_mode=average,noise=c0s=3:c0f=t;sine=r=48000"
    )
    run_program(*FFMPEG, "-filter_complex", graph, "-t", seconds, "-pix_fmt", "yuv420p",
                *"-c:v libx264 -preset veryfast -b:v 6M -maxrate 6M -bufsize 6M".split(),
                "-g", gop_frames, "-sc_threshold", 0, "-c:a", "aac", path)


class Cluster:
    """Six cabinets of one node, with the H.264 channel "video"."""

    def __init__(self, vmesh: Path, directory: Path) -> None:
        self.vmesh, self.directory = vmesh, directory

    def run_command(self, *arguments: object) -> str:
        return run_program(self.vmesh, *arguments, "--dir", self.directory)

    def show_channel(self, name: str = "video") -> Any:
        return json.loads(self.run_command("channel", "show", name, "--json"))

    def get_processes(self) -> list[Any]:
        return list(json.loads((self.directory / "cluster.json").read_text())["processes"])

    def get_nodes(self) -> list[Any]:
        return [process for process in self.get_processes() if process["role"] == "node"]

    def print_overload_events(self) -> None:
        """Other load on the machine starves the encoders, and explains a bad or aborted run."""
        for node in self.get_nodes():
            for line in (self.directory / node["id"] / "log.jsonl").read_text().splitlines():
                if re.search("cpu_overload|rendition_paused|concealed|restarted|no_progress", line):
                    print(line)

    def create_channel(self, name: str, *options: str) -> str:
        """Return the stream key."""
        channel = self.run_command("channel", "create", name, *options, "--json")
        return str(json.loads(channel)["stream_key"])

    @contextlib.contextmanager
    def start_nodes(self, *options: object, cabinet_count: int = 6) -> Iterator[None]:
        """Run the cluster inside the block."""
        self.run_command("cluster", "up", "--cabinets", cabinet_count, "--nodes-per-cabinet", 1,
                         *options)
        try:
            yield
        finally:
            self.run_command("cluster", "down")
            self.print_overload_events()

    @contextlib.contextmanager
    def start_channel(self) -> Iterator[str]:
        """Run the cluster inside the block, and yield the stream key."""
        with self.start_nodes():
            yield self.create_channel("video", "--codec", "h264")

    @contextlib.contextmanager
    def start_publisher(self, name: str, stream_key: str, *options: object) -> Iterator[None]:
        with subprocess.Popen(
            [self.vmesh, "publish", name, *map(str, options), "--dir", self.directory],
            env=os.environ | {"VMESH_STREAM_KEY": stream_key},
            stdout=subprocess.DEVNULL,
        ) as publisher:
            try:
                yield
            finally:
                publisher.kill()

    @contextlib.contextmanager
    def publish_clip(self, clip: Path) -> Iterator[None]:
        with self.start_channel() as key, self.start_publisher("video", key, "--input", clip):
            yield


def fetch_resource(node: Any, path: str, channel: str = "video") -> bytes:
    url = f"http://{node['host']}:{node['http_port']}/live/{channel}/{path}"
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with urllib.request.urlopen(url, timeout=10) as response:
                return bytes(response.read())
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
            time.sleep(0.05)
    raise SystemExit(f"{url} answered 503 to {MAX_ATTEMPT_COUNT} requests")


def follow_rendition(
    node: Any, name: str, segment_count: int, channel: str = "video"
) -> tuple[bytes, list[float]]:
    """Return the MP4 file, and each segment's delay after its last frame's scheduled time."""
    def fetch_file(path: str) -> bytes:
        return fetch_resource(node, f"{name}/{path}", channel)

    data, delays = b"", []
    for sequence in range(segment_count):
        playlist = fetch_file(f"playlist.m3u8?_HLS_msn={sequence}").decode()
        if not data:
            data = fetch_file(re.findall('MAP:URI="(.*)"', playlist)[0])
        data += fetch_file(f"{sequence}.m4s")
        date, duration = re.findall(rf"TIME:(.*)\n#EXTINF:(.*),\n{sequence}\.m4s", playlist)[0]
        end_time = datetime.fromisoformat(date).timestamp() + float(duration)
        delays.append(time.time() - end_time + 1 / FPS)
    return data, delays


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def find_children(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in paths for child in path.read_text().split()]


def format_encoder_options(name: str, bitrate_bps: int, thread_count: int = 1) -> list[str]:
    """The preset, VBV and GOP of vmesh, in one continuous encoder."""
    size, nominal_bps = LADDER[name]
    return (
        f"-vf scale={size} -c:v libx264 -preset veryfast -tune zerolatency "
        f"-threads {thread_count} "
        f"-b:v {bitrate_bps} -maxrate {nominal_bps * 11 // 10} -bufsize {nominal_bps // 2} "
        f"-g {SEGMENT_S * FPS} -sc_threshold 0 -fps_mode passthrough -c:a copy"
    ).split()


def measure_quality(path: Path, clip: Path, name: str) -> tuple[float, int]:
    """Return the luma PSNR against the scaled input, and the video bitrate."""
    graph = (
        f"[0:v]settb=1/{FPS},setpts=N[output];[1:v]scale={LADDER[name][0]},settb=1/{FPS},setpts=N"
        "[input];[output][input]psnr=shortest=1"
    )
    log = run_program(*FFMPEG, "-i", path, "-i", clip, "-lavfi", graph, "-f", "null", "-")
    sizes = run_program(*"ffprobe -v error -select_streams v -show_entries packet=size".split(),
                        "-of", "csv=p=0", path).split()
    return float(re.findall(r"PSNR y:(\S+)", log)[0]), 8 * FPS * sum(map(int, sizes)) // len(sizes)


def start_ffmpeg(clip: Path, thread_count: int) -> subprocess.Popen[bytes]:
    """Encode the ladder in real time. A `thread_count` of 0 is ffmpeg's default."""
    command = [*FFMPEG, *f"-v error -re -filter_threads {thread_count}".split(),
               "-threads", str(thread_count), "-i", str(clip)]
    for name, (_, bitrate_bps) in LADDER.items():
        command += [*format_encoder_options(name, bitrate_bps, thread_count), "-f", "null", "-"]
    return subprocess.Popen(command)


def compare_with_ffmpeg(cluster: Cluster, clip: Path, seconds: int) -> None:
    """All run at the same time, so they share the machine's load."""
    work_directory = cluster.directory.parent
    with cluster.publish_clip(clip), start_ffmpeg(clip, 0) as ffmpeg, start_ffmpeg(clip, 1) as one:
        nodes = cluster.get_nodes()
        time.sleep(SEGMENT_S)
        groups = {"nodes": [node["pid"] for node in nodes]}
        groups["workers"] = [child for pid in groups["nodes"] for child in find_children(pid)]
        groups["control"] = [item["pid"] for item in cluster.get_processes() if item not in nodes]
        before = {name: sum(map(get_cpu_seconds, pids)) for name, pids in groups.items()}
        with ThreadPoolExecutor() as executor:
            futures = {
                name: executor.submit(follow_rendition, nodes[0], name, seconds // SEGMENT_S)
                for name in LADDER
            }
            time.sleep(interval_s := seconds - 2 * SEGMENT_S)
            cores = {
                name: (sum(map(get_cpu_seconds, pids)) - before[name]) / interval_s
                for name, pids in groups.items()
            }
        for name, process in {"ffmpeg": ffmpeg, "ffmpeg_one_thread": one}.items():
            usage = os.wait4(process.pid, 0)[2]  # One thread may be slower than real time.
            cores[name] = (usage.ru_utime + usage.ru_stime) / seconds
    print("cores:", *(f"{name}={value:.2f}" for name, value in cores.items()))
    for name, future in futures.items():
        data, delays = future.result()
        path = work_directory / f"{name}.mp4"
        path.write_bytes(data)
        psnr, bitrate_bps = measure_quality(path, clip, name)
        run_program(*FFMPEG, "-i", clip, *format_encoder_options(name, bitrate_bps), path)
        ffmpeg_psnr, ffmpeg_bps = measure_quality(path, clip, name)
        print(f"{name}: {psnr:.2f} dB at {bitrate_bps // 1000} kbit/s, "
              f"continuous {ffmpeg_psnr:.2f} dB at {ffmpeg_bps // 1000} kbit/s, "
              f"max_segment_delay_s={max(delays[1:]):.3f}")


def measure_failover(cluster: Cluster, clip: Path, seconds: int, fault_time_s: float) -> float:
    """Freeze the cabinet of the 720p primary, and return the ladder's worst segment delay."""
    with cluster.publish_clip(clip), ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        primary = cluster.show_channel()["renditions"]["720p"]["primary"]
        nodes = sorted(cluster.get_nodes(), key=lambda node: bool(node["id"] == primary))
        futures = [
            executor.submit(follow_rendition, nodes[0], name, seconds // SEGMENT_S - 1)
            for name in LADDER
        ]
        time.sleep(max(0, start_time + fault_time_s - time.monotonic()))
        cluster.run_command("fault", "pause", "--cabinet", nodes[-1]["cabinet"])
        delay_s = max(max(future.result()[1][1:]) for future in futures)
        rendition = cluster.show_channel()["renditions"]["720p"]
        print(f"{fault_time_s=:.2f} {delay_s=:.3f} epoch={rendition['epoch']}", flush=True)
        cluster.run_command("fault", "heal", "--cabinet", nodes[-1]["cabinet"])
    return delay_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["encoding", "failover"])
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--gop-frames", type=int, default=60, help="250 is the default of OBS")
    parser.add_argument("--runs", type=int, default=3, help="failovers are spread over one GOP")
    options = parser.parse_args()
    gop_s = options.gop_frames / FPS
    seconds = 40 if options.measurement == "encoding" else 2 * round(gop_s / 2) + 10
    with tempfile.TemporaryDirectory() as directory:
        clip = Path(directory) / "clip.flv"
        generate_clip(clip, seconds, options.gop_frames)
        delays = []
        for index in range(options.runs):
            with tempfile.TemporaryDirectory(dir=directory) as run_directory:
                cluster = Cluster(options.vmesh.resolve(), Path(run_directory) / "cluster")
                if options.measurement == "encoding":
                    compare_with_ffmpeg(cluster, clip, seconds)
                else:
                    fault_time_s = SEGMENT_S + gop_s * index / options.runs
                    delays.append(measure_failover(cluster, clip, seconds, fault_time_s))
    if delays:
        print(f"median_delay_s={sorted(delays)[len(delays) // 2]:.3f} max={max(delays):.3f}")


if __name__ == "__main__":
    main()
