#!/usr/bin/python3
"""Measures glass-to-glass delay and stalls in a browser, while cabinets fail silently.

Each picture shows the time at which it was given to ffmpeg. A player is "page", "hls.js", "shaka"
or "video.js", optionally followed by "=" and the page's hold-back or a JSON configuration. The
prefix "mediamtx:" plays the same bitstream from MediaMTX. The stock players need the build target
vmesh-players. See docs/performance.md.
"""

import argparse
import contextlib
import functools
import http.server
import itertools
import json
import random
import re
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from emulated_network import TOPOLOGIES, EmulatedNetwork
from measure_rtmp_stall import run_process
from measure_video import FFMPEG, FPS, SEGMENT_S, Cluster, fetch_resource
from selenium import webdriver
from selenium.webdriver.chrome.service import Service as ChromeService
from selenium.webdriver.firefox.service import Service as FirefoxService

BIT_COUNT = 16  # Of the clock, in milliseconds.
# Its bitrate is above the source's, so players choose the transcoded rendition.
RENDITION, LADDER = "144p", "144p:400000:1000"
HARNESS_PORT = 8000
WARM_UP_S = 15
LOSS_S = {"primary": 3, "viewer": 30}
LOSS_PERIOD_S = {"primary": 12, "viewer": 35}
MEDIAMTX_CONFIG = "{logLevel: error, hlsAlwaysRemux: true, paths: {video: {}}}"

START_PROBE = """
const bitCount = arguments[0];
const video = document.querySelector("video");
const context = new OffscreenCanvas(bitCount, 1).getContext("2d", { willReadFrequently: true });
const probe = (window.probe = { delaysMs: [], stallCount: 0, freezeMs: 0, url: null, trace: [] });
const record = (time, text) => probe.trace.push([Math.round(time), text]);
let [mediaTime, advanceTime] = [video.currentTime, Date.now()];
video.addEventListener("waiting", () => ++probe.stallCount);
for (const name of ["abort", "remove"]) {
  const method = SourceBuffer.prototype[name];
  SourceBuffer.prototype[name] = function (...parameters) {
    record(performance.now(), `${name}(${parameters}) timestamp_offset=${this.timestampOffset}`);
    method.apply(this, parameters);
  };
}
new PerformanceObserver((list) => {
  probe.url = list.getEntries().findLast(({ name }) => name.includes(".m4s"))?.name ?? probe.url;
  for (const { name, duration, responseEnd, responseStatus } of list.getEntries())
    record(responseEnd, `${name} status=${responseStatus} duration_ms=${Math.round(duration)}`);
}).observe({ type: "resource", buffered: true });
setInterval(() => {
  if (video.currentTime !== mediaTime) [mediaTime, advanceTime] = [video.currentTime, Date.now()];
  probe.freezeMs = Math.max(probe.freezeMs, Date.now() - advanceTime);
}, 50);
setInterval(() => {
  const ranges = Array.from(video.buffered, (_, index) =>
    [video.buffered.start(index), video.buffered.end(index)].map((time) => time.toFixed(2)));
  record(performance.now(), `time=${video.currentTime.toFixed(2)} buffered=${ranges.join(" ")} ` +
    `rate=${video.playbackRate} ready_state=${video.readyState} seeking=${video.seeking}`);
}, 200);
video.requestVideoFrameCallback(function samplePicture(now, { expectedDisplayTime }) {
  context.drawImage(video, 0, 0, bitCount, 1);
  const pixels = context.getImageData(0, 0, bitCount, 1).data;
  let clock = 0;
  for (let bit = 0; bit < bitCount; ++bit) clock += (pixels[4 * bit] > 128) << bit;
  probe.delaysMs.push((performance.timeOrigin + expectedDisplayTime - clock) % 2 ** bitCount);
  setTimeout(() => video.requestVideoFrameCallback(samplePicture), 200);
});
"""
TAKE_SAMPLES = """
const samples = { ...window.probe };
Object.assign(window.probe, { delaysMs: [], stallCount: 0, freezeMs: 0, trace: [] });
return samples;
"""


@contextlib.contextmanager
def publish_clock(urls: list[str], b_frame_count: int) -> Iterator[None]:
    command = [
        *FFMPEG, *"-v error -probesize 32 -f rawvideo -pix_fmt gray".split(),
        *f"-s {BIT_COUNT}x1 -r {FPS} -i pipe:0 -f lavfi -i sine=r=48000 -map 0 -map 1".split(),
        *"-vf scale=256:144:flags=neighbor -pix_fmt yuv420p -c:v libx264 -preset veryfast".split(),
        *f"-tune zerolatency -threads 1 -g {SEGMENT_S * FPS} -sc_threshold 0 -c:a aac".split(),
        *f"-bf {b_frame_count} -flags +global_header -f tee".split(),
        "|".join(f"[f=flv]{url}" for url in urls),
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:

        def write_pictures() -> None:
            assert process.stdin
            start_time = time.monotonic()
            with contextlib.suppress(OSError, ValueError):
                for index in itertools.count():
                    time.sleep(max(0, start_time + index / FPS - time.monotonic()))
                    clock = round(time.time() * 1000)
                    process.stdin.write(bytes(255 * (clock >> bit & 1) for bit in range(BIT_COUNT)))

        threading.Thread(target=write_pictures, daemon=True).start()
        try:
            yield
        finally:
            process.kill()


def serve_harness(directory: Path) -> None:
    class Handler(http.server.SimpleHTTPRequestHandler):
        def log_message(self, *arguments: Any) -> None:
            pass

    handler = functools.partial(Handler, directory=str(directory))
    server = http.server.ThreadingHTTPServer(("127.0.0.1", HARNESS_PORT), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def start_browser(name: str, node: Any) -> Any:
    if name == "firefox":
        firefox = webdriver.FirefoxOptions()
        firefox.arguments.append("-headless")
        service = FirefoxService("geckodriver", log_path="/dev/null")
        return webdriver.Firefox(service=service, options=firefox)
    options = webdriver.ChromeOptions()
    options.arguments.extend("--headless --no-sandbox --disable-gpu --window-size=400,400".split())
    options.arguments.extend(["--disable-background-networking", "--disable-component-update"])
    # A browser opens at most six connections to one host name, so each player has its own.
    options.arguments.append(f"--host-resolver-rules=MAP *.test {node['host']}")
    return webdriver.Chrome(service=ChromeService("chromedriver"), options=options)


def format_player_url(player: str, host: str, query: dict[str, int]) -> str:
    name, _, setting = player.removeprefix("mediamtx:").partition("=")
    if name == "page":
        return f"http://{host}/play/video?{urlencode({**query, 'hold_back': setting})}"
    url = f"http://{host}/live/video/index.m3u8?{urlencode(query)}"
    if player.startswith("mediamtx:"):
        url = "http://127.0.0.1:8888/video/index.m3u8"
    harness_query = urlencode({"player": name, "url": url, "config": setting or "{}"})
    return f"http://127.0.0.1:{HARNESS_PORT}/players.html?{harness_query}"


def run_script(driver: Any, script: str, *arguments: object) -> list[Any]:
    """Return the result in each player's window."""
    results = []
    for handle in driver.window_handles[1:]:
        driver.switch_to.window(handle)
        results.append(driver.execute_script(script, *arguments))
    return results


def measure_players(options: argparse.Namespace, cluster: Cluster, network: EmulatedNetwork,
                    stream_key: str, stack: contextlib.ExitStack) -> list[list[Any]]:
    """Return each player's samples: without a fault, and then for each loss."""
    nodes = {node["id"]: node for node in cluster.get_nodes()}
    rendition = cluster.show_channel()["renditions"][RENDITION]
    ingest, entry, *_ = [node for name, node in nodes.items()
                         if name not in [rendition["primary"], *rendition["standbys"]]]
    urls = [f"rtmp://{ingest['host']}/live/video?key={stream_key}"]
    if options.mediamtx:
        config = cluster.directory / "mediamtx.yml"
        config.write_text(MEDIAMTX_CONFIG)
        stack.enter_context(run_process("env", "MTX_RTMPADDRESS=127.0.0.1:1935", options.mediamtx,
                                        config))
        time.sleep(1)
        urls.append("rtmp://127.0.0.1/video")
    driver = stack.enter_context(start_browser(options.browser, entry))
    stack.enter_context(publish_clock(urls, options.b_frames))
    for sequence in range(5):
        fetch_resource(entry, f"{RENDITION}/playlist.m3u8?_HLS_msn={sequence}")
    for index, player in enumerate(options.players):
        # Relative URLs keep the players at `entry`, whose cabinet a primary's loss then spares.
        is_pinned = options.lose == "primary"
        host = f"{index}.test" if is_pinned and options.browser == "chromium" else entry["host"]
        driver.switch_to.new_window("window")
        driver.get(format_player_url(player, f"{host}:{entry['http_port']}",
                                     {"relative": 1} if is_pinned else {}))
    time.sleep(WARM_UP_S)
    run_script(driver, START_PROBE, BIT_COUNT)
    time.sleep(options.seconds)
    periods = [run_script(driver, TAKE_SAMPLES)]
    generator = random.Random(1)
    for _ in range(options.losses):
        lost = nodes[cluster.show_channel()["renditions"][RENDITION]["primary"]]
        if options.lose == "viewer":
            host = urlsplit(periods[-1][0]["url"]).hostname
            lost = next(node for node in nodes.values() if node["host"] == host)
        if lost == ingest or (options.lose == "primary" and lost == entry):
            raise SystemExit(f"node={lost['id']} also has the publisher or the players; run again")
        time.sleep(generator.uniform(0, SEGMENT_S))
        with network.cut_cabinet(cluster, lost):
            time.sleep(LOSS_S[options.lose])
        time.sleep(LOSS_PERIOD_S[options.lose] - LOSS_S[options.lose])
        periods.append(run_script(driver, TAKE_SAMPLES))
        print(lost["id"], "freeze_ms:", *(entry["freezeMs"] for entry in periods[-1]), flush=True)
    return [list(samples) for samples in zip(*periods)]


def summarize_samples(player: str, periods: list[Any]) -> dict[str, Any]:
    def get_median_s(samples: Any) -> float | None:
        delays_ms = samples["delaysMs"]
        return round(statistics.median(delays_ms) / 1e3, 2) if delays_ms else None

    rendition = re.search(r"([^/]*)/[^/]*m4s", periods[-1]["url"] or "")
    return {
        "player": player,
        "rendition": rendition and rendition[1],
        "delay_s": get_median_s(periods[0]),
        "final_delay_s": get_median_s(periods[-1]),
        "stall_count_without_loss": periods[0]["stallCount"],
        "loss_count": len(periods) - 1,
        "stalled_loss_count": sum(samples["stallCount"] > 0 for samples in periods[1:]),
        "max_freeze_s": max(samples["freezeMs"] for samples in periods) / 1e3,
    }


def write_trace(path: Path, results: list[list[Any]]) -> None:
    with path.open("w") as file:
        for player_index, periods in enumerate(results):
            for loss_index, samples in enumerate(periods):
                for time_ms, text in sorted(samples["trace"]):
                    print(f"player={player_index} loss={loss_index} {time_ms} {text}", file=file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("players", nargs="+")
    parser.add_argument("--vmesh", type=Path, default="build/vmesh")
    parser.add_argument("--mediamtx", type=Path, help="the program")
    parser.add_argument("--browser", choices=["chromium", "firefox"], default="chromium")
    parser.add_argument("--network", choices=TOPOLOGIES, default="loopback")
    parser.add_argument("--whole-segments", action="store_true", help="instead of parts")
    parser.add_argument("--b-frames", type=int, default=0, help="of the input; OBS uses 2")
    parser.add_argument("--seconds", type=int, default=30, help="before the first loss")
    parser.add_argument("--losses", type=int, default=0)
    parser.add_argument("--lose", choices=LOSS_S, default="primary",
                        help="the cabinet of the primary, or of the first player's node")
    parser.add_argument("--trace", type=Path, help="a file for each player's requests and buffer")
    options = parser.parse_args()
    network = EmulatedNetwork(options.network)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        serve_harness(options.vmesh.with_name("players"))
        cluster = Cluster(options.vmesh.resolve(), directory / "cluster")
        flags = [] if options.whole_segments else ["--low-latency"]
        stack.enter_context(cluster.start_nodes())
        stream_key = cluster.create_channel("video", "--codec", "h264", "--ladder", LADDER, *flags)
        stack.enter_context(network.impair_links(cluster))
        results = measure_players(options, cluster, network, stream_key, stack)
    if options.trace:
        write_trace(options.trace, results)
    for player, periods in zip(options.players, results):
        print(json.dumps({"network": options.network, **summarize_samples(player, periods)}))


if __name__ == "__main__":
    main()
