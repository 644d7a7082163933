"""The player page between a publisher's sessions, and after it has left its first node."""

import re
import time
from urllib.parse import urlsplit

import pytest

from support.player import RECORD_OFFSETS, evaluate_video, list_requested_urls, open_player
from support.video import (
    BIT_COUNT,
    Publisher,
    create_frames,
    create_video_channel,
    fetch_playlist,
    generate_clip,
)
from support.waiting import wait_until

FPS = 15
GOP_FRAME_COUNT = 2 * FPS


def get_buffered_end(browser):
    return evaluate_video(browser, "video.buffered.length && video.buffered.end(0)")


def test_page_buffers_the_first_gop_of_a_session_without_b_frames(
    browser, cluster, clip_path, start_ffmpeg
):
    generate_clip(clip_path, 10, size="256x144")
    channel = create_video_channel(cluster, options=["--low-latency"])
    node = cluster.nodes[0]
    encoder = "-c:v libx264 -tune zerolatency -g 60 -sc_threshold 0 -c:a aac".split()
    child = start_ffmpeg("rtmp", node, channel, *encoder)
    open_player(browser, node)
    cluster.vmesh.wait_for_command(child)
    wait_until(lambda: get_buffered_end(browser) > 9.9, "the first session")
    # A player that drops the pictures after the keyframe gets no other keyframe.
    cluster.vmesh.wait_for_command(start_ffmpeg("rtmp", node, channel, *encoder, "-t", "1.9"))
    wait_until(lambda: get_buffered_end(browser) > 11.7, "the second session")
    browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, 30)
    evaluate_video(browser, "video.pause(), video.currentTime = 11.2")
    wait_until(lambda: 30 < (evaluate_video(browser, "shownIndex") or 0) < 57, "its pictures")
    assert browser.list_script_errors() == []


def test_page_opened_after_the_publisher_has_left_is_off_air_until_it_returns(
    browser, cluster, clip_path
):
    clip = generate_clip(clip_path, 6, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    frames = create_frames(clip)
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    Publisher(channel, node, frames).run()
    time.sleep(14)
    open_player(browser, node)
    wait_until(lambda: evaluate_video(browser, "video.currentTime > 1"), "playback")
    assert browser.get_texts("#status") == ["Off air"]
    publisher = Publisher(channel, node, frames, speed=4, session_id=2).start()
    browser.wait_for_text("#status", "Live")
    publisher.join()


@pytest.mark.usefixtures("local_joins")
def test_page_rewinds_at_the_node_that_it_plays_from(browser, cluster, clip_path, start_ffmpeg):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)
    channel = create_video_channel(cluster)
    ingest, entry = cluster.nodes[:2]
    start_ffmpeg("rtmp", ingest, channel)
    fetch_playlist(entry, "final/144p", 3)
    open_player(browser, entry)
    browser.wait_for_text("#status", "Live")
    with cluster.inject_fault("pause", [entry]):
        wait_until(lambda: browser.get_texts("#node") != [entry["id"]], "the backup node")
        backup = cluster.get_process(browser.get_texts("#node")[0])
        evaluate_video(browser, "performance.clearResourceTimings()")
        browser.find_element("#rewind").click()

        def find_join():
            urls = list_requested_urls(browser)
            return next((url for url in urls if re.search(r"index\.m3u8.*rewind=1", url)), None)

        assert urlsplit(wait_until(find_join, "a join")).hostname == backup["host"]
