"""Opens and observes the player page and the stock players."""

import contextlib
import functools
import http.server
import json
import threading
from urllib.parse import urlencode

from support.waiting import wait_until

# Records, for each displayed picture, its stripes' index minus the index that its time implies.
# Firefox tells no picture's exact time, so there the offset is 0 unless the index has decreased.
RECORD_OFFSETS = """
const [bitCount, fps] = arguments;
const video = document.querySelector("video");
const context = new OffscreenCanvas(bitCount, 1).getContext("2d", { willReadFrequently: true });
const isFirefox = navigator.userAgent.includes("Firefox");
window.indexOffsets = new Set();
window.shownIndex = null;
video.requestVideoFrameCallback(function recordPicture() {
  const frame = new VideoFrame(video);
  context.drawImage(frame, 0, 0, bitCount, 1);
  const pixels = context.getImageData(0, 0, bitCount, 1).data;
  let index = 0;
  for (let bit = 0; bit < bitCount; ++bit) index += (pixels[4 * bit] > 128) << bit;
  const offset = Math.round(index - (frame.timestamp * fps) / 1e6);
  window.indexOffsets.add(isFirefox ? Math.min(0, index - window.shownIndex) : offset);
  window.shownIndex = index;
  frame.close();
  video.requestVideoFrameCallback(recordPicture);
});
"""


def open_player(browser, node, channel_name="final"):
    browser.driver.get(f"http://{node['host']}:{node['http_port']}/play/{channel_name}")


def wait_for_segment(browser, sequence):
    def has_started():
        text = browser.get_texts("#segment")[0]
        return text.isdigit() and int(text) >= sequence

    wait_until(has_started, f"playback of segment {sequence}")


def list_requested_urls(browser):
    return browser.driver.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    )


@contextlib.contextmanager
def open_stock_player(browser, vmesh, name, url, config=None):
    """Play `url` with the player `name` of tests/players/players.html."""
    directory = vmesh.path.with_name("players")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(directory))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            query = urlencode({"player": name, "url": url, "config": json.dumps(config or {})})
            browser.driver.get(f"http://127.0.0.1:{server.server_port}/players.html?{query}")
            yield
        finally:
            server.shutdown()


def evaluate_video(browser, expression):
    """Return the value of a JavaScript `expression`, in which `video` is the video element."""
    script = f"const video = document.querySelector('video'); return {expression};"
    return browser.driver.execute_script(script)


def wait_for_picture(browser, index):
    """Requires RECORD_OFFSETS."""
    wait_until(lambda: evaluate_video(browser, f"window.shownIndex >= {index}"), f"picture {index}")
