"""The player page and stock players, on the parts of real ffmpeg's broadcast with B-frames."""

import re
import time

import pytest
from selenium.webdriver.support.select import Select

from support.player import (
    RECORD_OFFSETS,
    evaluate_video,
    list_requested_urls,
    open_player,
    open_stock_player,
    wait_for_picture,
)
from support.video import BIT_COUNT, create_video_channel, fetch_playlist, generate_clip
from support.viewer import get_live_url
from support.waiting import wait_until

FPS = 10  # The stripes then number the pictures of 100 s.
GOP_FRAME_COUNT = 2 * FPS

COUNT_REMOVALS = """
window.removalCount = 0;
const { remove } = SourceBuffer.prototype;
SourceBuffer.prototype.remove = function (start, end) {
  ++removalCount;
  remove.call(this, start, end);
};
"""
# Chromium stays stalled by itself only after several stalls, and only if under 3 s arrive at once.
HOLD_READY_STATE_UNTIL_SEEK = """
const video = document.querySelector("video");
const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "currentTime");
Object.defineProperty(video, "readyState", { value: video.HAVE_CURRENT_DATA, configurable: true });
Object.defineProperty(video, "currentTime", {
  get,
  set(time) {
    if (Math.abs(time - get.call(video)) < 0.001) {
      window.hasStationarySeek = true;
      delete video.readyState;
    }
    set.call(video, time);
  },
});
"""


@pytest.fixture
def nodes(browser, cluster, clip_path, start_ffmpeg):
    """The broadcaster's node, a node for the viewer, and the primary of 144p. It is on air."""
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT, b_frames=2)
    channel = create_video_channel(cluster, options=["--low-latency"])
    primary = cluster.show_channel("final")["renditions"]["144p"]["primary"]
    ingest, entry = [node for node in cluster.nodes if node["id"] != primary][:2]
    start_ffmpeg("rtmp", ingest, channel)
    fetch_playlist(entry, "final/144p", 2)
    return ingest, entry, cluster.get_process(primary)


def get_live_index(cluster):
    """Return the index of the first picture of the segment in progress."""
    return cluster.show_channel("final")["renditions"]["144p"]["next_sequence"] * GOP_FRAME_COUNT


def record_pictures(browser):
    wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
    browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)


def check_parts_through_failover(browser, cluster, primary):
    record_pictures(browser)
    with cluster.inject_fault("partition", [primary]):
        wait_for_picture(browser, get_live_index(cluster) + 3 * GOP_FRAME_COUNT)
    assert evaluate_video(browser, "video.buffered.length") == 1
    assert evaluate_video(browser, "window.indexOffsets.size") == 1
    assert any(re.search(r"/144p/\d+\.\d+\.m4s", url) for url in list_requested_urls(browser))


@pytest.mark.usefixtures("local_joins")
def test_page_shows_parts_in_order_through_a_failover(browser, cluster, nodes):
    _, entry, primary = nodes
    open_player(browser, entry, "final?relative=1")
    browser.wait_for_text("#status", "Live")
    Select(browser.find_element("#quality")).select_by_visible_text("144p")
    browser.wait_for_text("#rendition", "144p")
    # hls.js catches the exceptions of the page's listeners.
    browser.driver.execute_script("""
        window.emptyUrlCount = 0;
        window.URL = class extends URL {
          constructor(url, base) { window.emptyUrlCount += !url; super(url, base); }
        };""")
    check_parts_through_failover(browser, cluster, primary)
    assert evaluate_video(browser, "window.emptyUrlCount") == 0
    assert browser.list_script_errors() == []


def test_page_shows_parts_in_order_over_http2(browser, cluster, nodes):
    entry = nodes[1]
    browser.driver.get(f"https://{entry['host']}:{entry['https_port']}/play/final?relative=1")
    browser.wait_for_text("#status", "Live")
    record_pictures(browser)
    wait_for_picture(browser, get_live_index(cluster) + GOP_FRAME_COUNT)
    assert evaluate_video(browser, "window.indexOffsets.size") == 1
    requests = browser.driver.execute_script("""
        return performance.getEntriesByType("resource").filter((entry) => entry.responseStatus)
          .map((entry) => [entry.name, entry.nextHopProtocol]);""")
    assert {protocol for _, protocol in requests} == {"h2"}
    assert any("_HLS_part=" in url for url, _ in requests)
    assert any(re.search(r"/\d+\.\d+\.m4s", url) for url, _ in requests)
    assert browser.list_script_errors() == []


@pytest.mark.parametrize("name", ["hls.js", "shaka", "video.js"])
@pytest.mark.usefixtures("local_joins")
def test_stock_player_shows_parts_in_order_through_a_failover(browser, cluster, nodes, name):
    _, entry, primary = nodes
    url = get_live_url(entry, "final/144p/playlist.m3u8")
    with open_stock_player(browser, cluster.vmesh, name, url):
        check_parts_through_failover(browser, cluster, primary)


def test_page_never_trims_its_buffer_between_parts(browser, nodes):
    open_player(browser, nodes[1])
    browser.wait_for_text("#status", "Live")
    browser.driver.execute_script(COUNT_REMOVALS)
    script = "video.played.length > 0 && video.currentTime - video.played.start(0) > 36"
    wait_until(lambda: evaluate_video(browser, script), "more than backBufferLength of playback")
    assert evaluate_video(browser, "removalCount") == 0


def get_live_distance(browser):
    buffered_end = "video.buffered.end(video.buffered.length - 1)"
    return evaluate_video(browser, f"{buffered_end} - video.currentTime")


@pytest.mark.parametrize("outage_s", [3, 7])
def test_page_returns_to_live_after_a_stall_but_not_a_pause(browser, cluster, nodes, outage_s):
    ingest, entry, _ = nodes
    open_player(browser, entry, "final?relative=1")
    browser.wait_for_text("#status", "Live")
    record_pictures(browser)
    with cluster.inject_fault("pause", [ingest]):
        time.sleep(outage_s)
    assert browser.get_texts("#stalls") != ["0"]
    end_index = get_live_index(cluster) + outage_s * FPS + 2 * GOP_FRAME_COUNT
    wait_for_picture(browser, end_index)
    wait_until(lambda: get_live_distance(browser) < 2, "the hold-back")
    browser.wait_for_text("#status", "Live")

    evaluate_video(browser, "video.pause()")
    wait_until(lambda: get_live_distance(browser) > 7, "a distance from the live edge")
    evaluate_video(browser, "video.play()")
    wait_for_picture(browser, evaluate_video(browser, "window.shownIndex") + GOP_FRAME_COUNT)
    browser.wait_for_text("#status", "s behind")
    assert evaluate_video(browser, "video.playbackRate") == 1


def test_page_seeks_if_the_browser_stays_stalled_with_a_full_buffer(browser, cluster, nodes):
    if browser.driver.name == "firefox":
        pytest.skip("only Chromium needs more audio after each stall")
    ingest, entry, _ = nodes
    open_player(browser, entry, "final?relative=1")
    browser.wait_for_text("#status", "Live")
    with cluster.inject_fault("pause", [ingest]):
        browser.wait_for_text("#status", "Buffering")
        browser.driver.execute_script(HOLD_READY_STATE_UNTIL_SEEK)
    wait_until(lambda: evaluate_video(browser, "window.hasStationarySeek"), "a stationary seek")
    browser.wait_for_text("#status", "Live")
    seek_time = evaluate_video(browser, "video.currentTime")
    wait_until(lambda: evaluate_video(browser, "video.currentTime") > seek_time + 1, "playback")
