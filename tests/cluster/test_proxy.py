"""deploy/nginx.conf, under a path prefix."""

import concurrent.futures
import http.server
import threading
from urllib.parse import urljoin

import pytest

from support.player import evaluate_video, list_requested_urls
from support.proxy import PROXY_URL, start_proxy
from support.video import create_video_channel, generate_clip
from support.viewer import fetch_url
from support.waiting import LIVENESS_TIMEOUT_S, wait_until

VIEWER_COUNT = 16


@pytest.mark.parametrize("query", ["", "?_HLS_msn=7"])
def test_no_playlist_request_waits_for_another(vmesh, tmp_path, query):
    """The origin answers only once it has every request."""
    barrier = threading.Barrier(VIEWER_COUNT, timeout=LIVENESS_TIMEOUT_S)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            barrier.wait()
            self.send_response(200)
            self.end_headers()

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = VIEWER_COUNT

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node = {"host": "127.0.0.1", "http_port": server.server_port}
        # With a lock, the waiters would then time out.
        directives = "proxy_cache_lock_timeout 1h; proxy_cache_lock_age 1h;"
        start_proxy(vmesh, tmp_path, node, node, directives)
        url = f"{PROXY_URL}/live/final/720p/playlist.m3u8{query}"
        with concurrent.futures.ThreadPoolExecutor(VIEWER_COUNT) as pool:
            statuses = {response.status for response in pool.map(fetch_url, [url] * VIEWER_COUNT)}
        server.shutdown()
    assert statuses == {200}


def test_page_plays_under_a_prefix_from_the_backup_of_a_lost_node(
    browser, cluster, clip_path, start_ffmpeg, tmp_path
):
    generate_clip(clip_path, 100, size="256x144", fps=15, gop=30)
    ingest, main, backup = cluster.nodes[:3]
    start_ffmpeg("rtmp", ingest, create_video_channel(cluster))
    start_proxy(cluster.vmesh, tmp_path, main, backup)
    with cluster.inject_fault("kill", [main]):
        for path in ("play/final", "play/final/"):
            browser.driver.get(urljoin(PROXY_URL + "/", path))
            wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
            assert browser.get_texts("#channel, #node") == ["final", backup["id"]]
            assert all(url.startswith(PROXY_URL) for url in list_requested_urls(browser))
    assert browser.list_script_errors() == []
