"""Stock players leave a node that has gone silent."""

from urllib.parse import urlsplit

import pytest

from support.player import (
    RECORD_OFFSETS,
    evaluate_video,
    list_requested_urls,
    open_stock_player,
    wait_for_picture,
)
from support.video import BIT_COUNT, create_video_channel, fetch_playlist, generate_clip
from support.viewer import get_live_url
from support.waiting import wait_until

FPS = 10
GOP_FRAME_COUNT = 2 * FPS
# That of docs/playback.md.
SHAKA_CONFIG = {
    "manifest": {
        "retryParameters": {"connectionTimeout": 3000, "baseDelay": 100},
        "hls": {"liveSegmentsDelay": 4},
    },
    "streaming": {"retryParameters": {"connectionTimeout": 1500, "baseDelay": 100}},
}


@pytest.mark.parametrize("name, config", [
    ("hls.js", None), ("shaka", None), ("shaka", SHAKA_CONFIG), ("video.js", None),
])
@pytest.mark.usefixtures("local_joins")
def test_stock_player_leaves_a_silent_node(browser, cluster, clip_path, start_ffmpeg, name, config):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    channel = create_video_channel(cluster)
    ingest, entry = cluster.nodes[:2]
    start_ffmpeg("rtmp", ingest, channel)
    fetch_playlist(entry, "final/144p", 3)
    url = get_live_url(entry, "final/index.m3u8")
    with open_stock_player(browser, cluster.vmesh, name, url, config):
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
        browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)
        (host,) = {urlsplit(url).hostname for url in list_requested_urls(browser) if ".m4s" in url}
        (lost,) = [node for node in cluster.nodes if node["host"] == host]
        with cluster.inject_fault("partition", [lost]):
            sequence = cluster.show_channel("final")["renditions"]["144p"]["next_sequence"] + 2
            wait_for_picture(browser, sequence * GOP_FRAME_COUNT)
        assert evaluate_video(browser, "window.indexOffsets.size") == 1


# Those of docs/playback.md.
WAITING_CONFIGS = {
    "hls.js": {"manifestLoadPolicy": {"default": {
        "maxTimeToFirstByteMs": 5000, "maxLoadTimeMs": 1e9,
        "errorRetry": {"maxNumRetry": 1e6, "retryDelayMs": 2000, "maxRetryDelayMs": 2000},
    }}},
    "shaka": {"manifest": {"retryParameters": {"maxAttempts": 1e6, "backoffFactor": 1}}},
}


@pytest.mark.parametrize("name", WAITING_CONFIGS)
def test_stock_player_that_joins_before_the_broadcast_gets_the_source(
    browser, cluster, clip_path, start_ffmpeg, name
):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    url = get_live_url(node, "final/index.m3u8")

    def count_requests(text):
        return sum(text in entry for entry in list_requested_urls(browser))

    with open_stock_player(browser, cluster.vmesh, name, url, WAITING_CONFIGS[name]):
        wait_until(lambda: count_requests("final/index.m3u8") >= 3, "two retries")
        start_ffmpeg("rtmp", node, channel)
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
        wait_until(lambda: count_requests("/source/"), "a request for the source")
