#!/usr/bin/python3
"""Measures the longest interval between source segments when an RTMP server is killed.

It compares vmesh with nginx-rtmp (package libnginx-mod-rtmp). ffmpeg reconnects 1 s after the
kill with a new keyframe, as OBS does: to another vmesh node, or to the restarted nginx.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_video import FFMPEG, FPS, SEGMENT_S, Cluster, fetch_resource, generate_clip

RECONNECT_DELAY_S = 1
NGINX_CONFIG = """
load_module /usr/lib/nginx/modules/ngx_rtmp_module.so;
daemon off; master_process off; pid nginx.pid; error_log /dev/null; events {}
rtmp { access_log off; server { listen 127.0.0.1:1935; application live {
  live on; hls on; hls_path hls; hls_fragment 2s; hls_continuous on; } } }
"""


@contextlib.contextmanager
def run_process(*arguments: object) -> Iterator[int]:
    with subprocess.Popen(list(map(str, arguments)), stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def publish_clip(clip: Path, url: str) -> contextlib.AbstractContextManager[int]:
    return run_process(*FFMPEG, "-re", "-i", clip, "-c", "copy", "-f", "flv", url)


def measure_stall(get_playlist: Callable[[], str], run_fault: Callable[[], None]) -> float:
    advance_times: dict[str, float] = {}
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_fault)
        while not future.done():
            for name in re.findall(r"^[^#\n].*", get_playlist(), re.MULTILINE):
                advance_times.setdefault(name, time.monotonic())
            time.sleep(0.01)
        future.result()
    times = list(advance_times.values())
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def measure_nginx(directory: Path, clip: Path, fault_time_s: float, resume_s: float) -> float:
    (directory / "nginx.conf").write_text(NGINX_CONFIG.replace("hls;", f"{directory}/hls;"))
    playlist = directory / "hls" / "video.m3u8"

    def run_fault() -> None:
        for duration_s in (fault_time_s, resume_s):
            with run_process("/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf") as pid:
                time.sleep(RECONNECT_DELAY_S)
                with publish_clip(clip, "rtmp://127.0.0.1/live/video"):
                    time.sleep(duration_s)
                    os.kill(pid, signal.SIGKILL)

    return measure_stall(lambda: playlist.read_text() if playlist.exists() else "", run_fault)


def measure_vmesh(cluster: Cluster, clip: Path, fault_time_s: float, resume_s: float) -> float:
    with cluster.start_channel() as stream_key:
        path = f"/live/video?key={stream_key}"
        nodes = cluster.get_nodes()

        def run_fault() -> None:
            with publish_clip(clip, f"rtmp://{nodes[0]['host']}{path}"):
                time.sleep(fault_time_s)
                os.kill(nodes[0]["pid"], signal.SIGKILL)
            time.sleep(RECONNECT_DELAY_S)
            with publish_clip(clip, f"rtmp://{nodes[1]['host']}{path}"):
                time.sleep(resume_s)

        return measure_stall(
            lambda: fetch_resource(nodes[2], "source/playlist.m3u8").decode(), run_fault
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--gop-frames", type=int, default=60, help="250 is the default of OBS")
    parser.add_argument("--runs", type=int, default=3, help="kills are spread over one GOP")
    options = parser.parse_args()
    gop_s = options.gop_frames / FPS
    with tempfile.TemporaryDirectory() as directory:
        clip = Path(directory) / "clip.flv"
        generate_clip(clip, round(2 * gop_s) + SEGMENT_S, options.gop_frames)
        for index in range(options.runs):
            times = gop_s * (1 + (index + 0.5) / options.runs) + 0.2, gop_s + SEGMENT_S
            with tempfile.TemporaryDirectory(dir=directory) as run_directory:
                cluster = Cluster(options.vmesh.resolve(), Path(run_directory) / "cluster")
                nginx_s = measure_nginx(Path(run_directory), clip, *times)
                vmesh_s = measure_vmesh(cluster, clip, *times)
            print(f"fault_time_s={times[0]:.2f} {nginx_s=:.2f} {vmesh_s=:.2f}", flush=True)


if __name__ == "__main__":
    main()
