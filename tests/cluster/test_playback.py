"""The player page in Chromium."""

import itertools
from urllib.parse import urlsplit

import pytest
from selenium.webdriver.support.select import Select

from support.player import RECORD_OFFSETS, list_requested_urls, open_player, wait_for_segment
from support.video import (
    BIT_COUNT,
    RENDITIONS,
    Publisher,
    check_content,
    create_frames,
    create_video_channel,
    decode_indexes,
    fetch_body,
    fetch_playlist,
    generate_clip,
    run_program,
)
from support.viewer import get_live_url
from support.waiting import wait_until

FPS = 15
GOP_FRAME_COUNT = 2 * FPS
INITIAL_SEGMENT_COUNT = 4  # With these, the player starts with its full buffer.


class LivePublisher(Publisher):
    """Publishes `clip` in real time. Stops before a keyframe."""

    def __init__(self, channel, node, clip):
        super().__init__(channel, node, itertools.takewhile(self.should_send, create_frames(clip)))

    def should_send(self, _):
        return self.sent_count % GOP_FRAME_COUNT != 0 or not self.stop_event.is_set()

    def get_segment_count(self):
        return self.sent_count // GOP_FRAME_COUNT


@pytest.fixture
def clip(tmp_path):
    return generate_clip(tmp_path / "clip.mp4", 64, size="256x144", fps=FPS, gop=GOP_FRAME_COUNT)


def list_steering_hosts(browser):
    urls = list_requested_urls(browser)
    return {urlsplit(url).hostname for url in urls if "/steering.json" in url}


def check_continuous_playback(browser):
    assert browser.get_texts("#status, #stalls") == ["Live", "0"]
    played_range_count = browser.driver.execute_script(
        "return document.querySelector('video').played.length"
    )
    assert played_range_count == 1
    assert len(browser.driver.execute_script("return [...window.indexOffsets]")) == 1
    assert browser.list_script_errors() == []


@pytest.mark.parametrize("lost_role", ["primary", "delivery"])
@pytest.mark.usefixtures("local_joins")
def test_player_continues_without_stall_through_silent_cabinet_loss(
    browser, cluster, clip, lost_role
):
    channel = create_video_channel(cluster)
    primary = cluster.show_channel("final")["renditions"]["144p"]["primary"]
    ingest, entry = [node for node in cluster.nodes if node["id"] != primary][:2]
    publisher = LivePublisher(channel, ingest, clip).start()
    segments = {
        name: fetch_playlist(ingest, f"final/{name}", INITIAL_SEGMENT_COUNT - 1)[:1]
        for name in RENDITIONS
    }
    open_player(browser, entry)
    browser.wait_for_text("#status", "Live")
    browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)
    Select(browser.find_element("#quality")).select_by_visible_text("144p")
    browser.wait_for_text("#rendition", "144p")

    lost_id = primary if lost_role == "primary" else browser.get_texts("#node")[0]
    with cluster.inject_fault("partition", cluster.get_cabinet(lost_id)):
        wait_for_segment(browser, publisher.get_segment_count() + 2)
        check_continuous_playback(browser)
        assert browser.get_texts("#node") != [lost_id]
        assert browser.find_element("#quality").get_property("value") == "144p"
        if lost_role == "delivery":
            wait_until(lambda: len(list_steering_hosts(browser)) > 1, "a new steering server")
        publisher.stop_event.set()
        publisher.join()
        for name, (first,) in segments.items():
            bodies = []
            for sequence in range(publisher.get_segment_count()):
                fetch_body(ingest, f"final/{name}/playlist.m3u8?_HLS_msn={sequence}")
                bodies.append(fetch_body(ingest, f"final/{name}/{sequence}.m4s"))
            check_content(clip, [first._replace(body=b"".join(bodies))], publisher.sent_count)


@pytest.mark.usefixtures("local_joins")
def test_player_over_https_leaves_a_drained_node(browser, cluster, clip, tmp_path):
    channel, entry = create_video_channel(cluster), cluster.nodes[0]
    options = ["--key", channel.stream_key, "--input", tmp_path / "clip.mp4", "--loop"]
    child = cluster.vmesh.start_command("publish", "final", *options, "--dir", cluster.directory)
    fetch_playlist(entry, "final/source", INITIAL_SEGMENT_COUNT - 1)
    browser.driver.get(f"https://{entry['host']}:{entry['https_port']}/play/final")
    browser.wait_for_text("#status", "Live")
    (drained_id,) = browser.get_texts("#node")
    cluster.run_command("node", "drain", drained_id)
    wait_until(lambda: browser.get_texts("#node") != [drained_id], "another pathway")
    assert {urlsplit(url).scheme for url in list_requested_urls(browser)} == {"https"}
    assert browser.list_script_errors() == []
    child.terminate()
    cluster.vmesh.wait_for_command(child)


def test_player_and_ffmpeg_cross_a_discontinuity_of_a_source_with_b_frames(
    browser, cluster, tmp_path
):
    channel = create_video_channel(cluster)
    node = cluster.nodes[0]
    frames = create_frames(generate_clip(tmp_path / "clip.mp4", 6))
    Publisher(channel, node, frames, speed=2).run()
    fetch_playlist(node, "final/source", 2)
    open_player(browser, node)
    browser.wait_for_text("#status", "Live")
    browser.driver.execute_script("document.querySelector('video').pause()")
    Select(browser.find_element("#quality")).select_by_visible_text("source")
    browser.wait_for_text("#rendition", "source")
    Publisher(channel, node, frames, speed=2, session_id=2).run()

    def list_buffered_ends():
        return browser.driver.execute_script(
            "const { buffered } = document.querySelector('video');"
            "return Array.from(buffered, (_, index) => buffered.end(index));"
        )

    wait_until(lambda: list_buffered_ends()[-1] > 11, "both sessions in the buffer")
    assert len(list_buffered_ends()) == 1

    fetch_playlist(node, "final/source", 5)
    copy = run_program(
        *"ffmpeg -v error -http_persistent 0 -live_start_index 0 -i".split(),
        get_live_url(node, "final/index.m3u8"),
        *"-map 0:v:0 -c copy -frames:v 360 -f nut -".split(),
    )
    assert decode_indexes(copy) == 2 * list(range(180))


def get_buffer_seconds(browser):
    return float(browser.get_texts("#buffer")[0].removesuffix(" s"))


def test_player_opened_early_has_each_variant_and_keeps_its_buffer_while_offline(
    browser, cluster, clip
):
    if browser.driver.name == "firefox":
        pytest.skip("only Chromium's driver can take the browser offline")
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    open_player(browser, node)
    browser.wait_for_text("#status", "Off air")
    publisher = LivePublisher(channel, node, clip).start()
    browser.wait_for_text("#status", "Live")
    assert sorted(browser.get_texts("#quality option")) == sorted(["Auto", *RENDITIONS])
    Select(browser.find_element("#quality")).select_by_visible_text("72p")
    browser.wait_for_text("#rendition", "72p")
    browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)
    wait_until(lambda: get_buffer_seconds(browser) > 5.5, "a full buffer")

    browser.driver.set_network_conditions(offline=True, latency=0, throughput=-1)
    wait_until(lambda: get_buffer_seconds(browser) < 3.5, "a missed segment")
    browser.driver.delete_network_conditions()
    wait_for_segment(browser, publisher.get_segment_count())
    check_continuous_playback(browser)
    assert browser.find_element("#quality").get_property("value") == "72p"

    browser.driver.execute_script("document.querySelector('video').pause()")
    browser.wait_for_text("#status", "Paused")
    publisher.stop_event.set()
    publisher.join()


def test_player_rebuilds_its_buffer_after_the_broadcaster_restarts(browser, cluster, clip):
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    frames = create_frames(clip)[: 3 * GOP_FRAME_COUNT]
    Publisher(channel, node, frames, speed=4).run()
    fetch_playlist(node, "final/source", 2)
    open_player(browser, node)
    browser.wait_for_text("#stalls", "1")
    publisher = LivePublisher(channel, node, clip)
    publisher.session_id = 2
    publisher.start()
    browser.wait_for_text("#status", "Live")
    assert get_buffer_seconds(browser) > 4
    wait_for_segment(browser, 4)
    assert browser.get_texts("#stalls") == ["1"]
    publisher.stop_event.set()
    publisher.join()


# Plays the playlist URL arguments[0] from its start with the default configuration of hls.js.
START_STOCK_PLAYER = """
const video = (window.stockVideo = document.createElement("video"));
window.stockEvents = [];
video.muted = true;
video.onresize = () => stockEvents.push(`${video.videoWidth}x${video.videoHeight}`);
const hls = new Hls({ enableWorker: false, startPosition: 0 });
hls.on(Hls.Events.ERROR, (_, error) => error.fatal && stockEvents.push(error.details));
hls.loadSource(arguments[0]);
hls.attachMedia(video);
video.play();
"""


def test_stock_player_continues_through_sessions_with_other_tracks_and_a_pause(
    browser, cluster, clip_path
):
    channel, node = create_video_channel(cluster), cluster.nodes[0]

    def publish_clip(options):
        data = run_program("ffmpeg", "-v", "error", "-i", clip_path, *options.split(),
                           *"-g 30 -sc_threshold 0 -f flv -".split())
        run_program(cluster.vmesh.path, "publish", "final", "--key", channel.stream_key, "--dir",
                    cluster.directory, "--input", "-", data=data)

    generate_clip(clip_path, 8, size="180x144", fps=FPS, sample_rate=44100)
    publish_clip("-t 4 -an -c:v libx264 -vf setsar=64/45")
    open_player(browser, node, "missing")  # Only for its script.
    for name in ("source", "144p"):
        fetch_playlist(node, f"final/{name}", 1)
        script = START_STOCK_PLAYER.replace("stock", f"stock{name}")
        browser.driver.execute_script(script, get_live_url(node, f"final/{name}/playlist.m3u8"))

    def get_state(name):
        return browser.driver.execute_script(
            f"const video = stock{name}Video;"
            f"return [video.currentTime, video.played.length, stock{name}Events];"
        )

    for name in ("source", "144p"):
        wait_until(lambda: get_state(name)[2] == ["256x144"], f"the size of {name}")
    publish_clip("-t 2 -c:v libx264 -c:a aac")
    publish_clip("-t 2 -vn -c:a aac")
    publish_clip("-c:v libx264 -c:a aac -vf select='lt(t,1)+gte(t,6)' -fps_mode passthrough")
    for name in ("source", "144p"):
        wait_until(lambda: get_state(name)[0] > 15, f"the end of the last session in {name}")
    assert get_state("source")[1:] == [1, ["256x144", "180x144", "128x72", "180x144"]]
    assert get_state("144p")[1:] == [1, ["256x144", "128x72", "256x144"]]


def test_player_explains_why_a_channel_does_not_play(browser, cluster, stream):
    stream.start_broadcaster()
    for name in ("Final", "missing"):
        open_player(browser, cluster.nodes[0], name)
        browser.wait_for_text("#status", "No such channel")
    create_video_channel(cluster, "missing")
    browser.wait_for_text("#status", "Off air")
    open_player(browser, cluster.nodes[0], stream.channel.name)
    browser.wait_for_text("#status", "synthetic frames")
    assert browser.list_script_errors() == []


def get_shown_index(browser):
    """Return the index of the picture on the screen."""
    browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)
    script = "return window.shownIndex !== null && [window.shownIndex]"
    return wait_until(lambda: browser.driver.execute_script(script), "a picture")[0]


def test_player_rewinds_returns_to_live_and_follows_the_end_of_a_broadcast(browser, cluster, clip):
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    past_count = 16 * GOP_FRAME_COUNT
    frames = create_frames(clip)
    Publisher(channel, node, frames[:past_count], speed=16).run()
    fetch_playlist(node, "final/source", 15)
    open_player(browser, node)
    browser.wait_for_text("#status", "Live")
    assert get_shown_index(browser) >= past_count - 6 * GOP_FRAME_COUNT
    browser.find_element("#rewind").click()
    browser.wait_for_text("#status", "s behind")
    assert get_shown_index(browser) < past_count - 6 * GOP_FRAME_COUNT
    browser.find_element("#live").click()
    wait_for_segment(browser, 10)

    cluster.run_command("channel", "end", "final")
    browser.wait_for_text("#status", "Ended")
    Publisher(channel, node, frames[: 4 * GOP_FRAME_COUNT], speed=4, session_id=2).run()
    browser.wait_for_text("#rendition", ".2")
    browser.wait_for_text("#status", "Live")
    assert sorted(browser.get_texts("#quality option")) == sorted(["Auto", *RENDITIONS])
    assert browser.list_script_errors() == []
