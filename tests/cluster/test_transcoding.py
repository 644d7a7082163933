"""Renditions that start for their audience, and that return after they were shed."""

import re
from urllib.parse import urljoin

import pytest

from support import ingest
from support.cluster import Channel
from support.player import RECORD_OFFSETS, evaluate_video, open_stock_player
from support.video import (
    BIT_COUNT,
    create_video_channel,
    decode_indexes,
    fetch_body,
    generate_clip,
    run_program,
)
from support.viewer import fetch_definitive, fetch_url, get_live_url
from support.waiting import wait_until

FPS = 10
SEGMENT_FRAME_COUNT = 2 * FPS
# As with the default of OBS, the source's segments then start with no keyframe.
LONG_GOP_FRAME_COUNT = 83


def get_renditions(cluster):
    return cluster.show_channel("final")["renditions"]


def wait_for_source(cluster, sequence):
    wait_until(lambda: get_renditions(cluster)["source"]["next_sequence"] > sequence, "the source")


def join_channel(node):
    """Return the attributes of each variant, by name."""
    text = fetch_body(node, "final/index.m3u8").decode()
    pattern = r"#EXT-X-STREAM-INF:.*(CODECS=.*FRAME-RATE=[0-9.]+).*\n.*/final/([^/]+)/"
    return {name: attributes for attributes, name in re.findall(pattern, text)}


def check_pictures(node, name, last_sequence):
    """Every listed segment of `name` up to `last_sequence` shows its own pictures."""

    def fetch_complete_playlist():
        text = fetch_body(node, f"final/{name}/playlist.m3u8").decode()
        return max(map(int, re.findall(r"(\d+)\.m4s", text)), default=0) >= last_sequence and text

    text = wait_until(fetch_complete_playlist, f"segment {last_sequence} of {name}")
    sequences = [int(number) for number in re.findall(r"(\d+)\.m4s", text)]
    names = [re.search(r'URI="(.*)"', text)[1], *(f"{number}.m4s" for number in sequences)]
    data = b"".join(fetch_body(node, f"final/{name}/{file_name}") for file_name in names)
    assert decode_indexes(data) == list(
        range(sequences[0] * SEGMENT_FRAME_COUNT, (sequences[-1] + 1) * SEGMENT_FRAME_COUNT)
    )


@pytest.mark.parametrize("gop", [SEGMENT_FRAME_COUNT, LONG_GOP_FRAME_COUNT])
def test_first_viewer_starts_the_ladder(cluster, clip_path, start_ffmpeg, gop):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=gop, b_frames=0)
    channel = create_video_channel(cluster, options=("--transcoding", "on_demand"))
    node = cluster.nodes[1]
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    wait_for_source(cluster, 2)
    variants = wait_until(lambda: "72p.2" in (found := join_channel(node)) and found, "a ladder")
    assert ("source" in variants) == (gop == SEGMENT_FRAME_COUNT)
    renditions = get_renditions(cluster)
    for name in ("144p", "72p"):
        assert (renditions[name]["state"], renditions[name]["next_sequence"]) == ("idle", 0)

    for name in ("72p.2", "144p.2"):
        check_pictures(node, name, renditions["source"]["next_sequence"])
    assert join_channel(node) == variants


def test_lowest_rendition_replaces_an_unlisted_source_below_the_threshold(
    cluster, clip_path, start_ffmpeg
):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=LONG_GOP_FRAME_COUNT, b_frames=0)
    options = ("--transcoding", "on_demand", "--transcode-min-viewers", "100")
    channel, node = create_video_channel(cluster, options=options), cluster.nodes[1]
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    wait_for_source(cluster, 2)
    wait_until(lambda: list(join_channel(node)) == ["72p.2"], "only the lowest rendition")
    check_pictures(node, "72p.2", 4)
    assert get_renditions(cluster)["144p"]["state"] == "idle"


def test_rendition_that_is_larger_than_the_input_is_encoded_only_on_request(
    cluster, clip_path, start_ffmpeg
):
    generate_clip(clip_path, 100, size="160x90", fps=FPS, gop=SEGMENT_FRAME_COUNT, b_frames=0)
    channel, node = create_video_channel(cluster), cluster.nodes[1]
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    wait_for_source(cluster, 1)
    wait_until(lambda: list(join_channel(node)) == ["source", "72p"], "the listed renditions")
    rendition = get_renditions(cluster)["144p"]
    assert (rendition["state"], rendition["next_sequence"]) == ("idle", 0)
    assert rendition["unlisted_reason"] == "the rendition is larger than the input"
    assert b".m4s" in fetch_definitive(node, "final/144p/playlist.m3u8").body
    check_pictures(node, "144p.2", 3)


@pytest.fixture
def shed_rendition(unstarted_cluster, clip_path, start_ffmpeg):
    """A function that sheds 144p of the running channel "final" until it needs a new name."""
    # 144p needs 0.5 cores by its configuration, and so fits on no node beside a match.
    cluster = unstarted_cluster.start(
        "--node-option=cores=1", "--node-option=encoder_cost_mode=timer", cabinet_sizes="1,1,1"
    )
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=LONG_GOP_FRAME_COUNT, b_frames=0)
    channel = create_video_channel(cluster, ladder="144p:200000:50000,72p:80000:1000")
    options = ("--priority=high", f"--ladder=360p:20000:{550_000 // ingest.FPS}")
    results = [cluster.run_json_command("channel", "create", name, *options) for name in "abc"]
    matches = [Channel(result["channel"], result["stream_key"]) for result in results]
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    wait_for_source(cluster, 2)

    def shed():
        broadcasters = [ingest.Broadcaster(match, cluster.nodes).start() for match in matches]
        wait_until(lambda: get_renditions(cluster)["144p"]["state"] == "paused", "a pause")
        wait_for_source(cluster, get_renditions(cluster)["144p"]["next_sequence"] + 5)
        for broadcaster in broadcasters:
            broadcaster.finish()
        return wait_until(
            lambda: [name for name in join_channel(cluster.nodes[0]) if name.startswith("144p.")],
            "a new name",
        )[0]

    return shed


def test_ffmpeg_follows_the_old_name_of_a_shed_rendition(unstarted_cluster, shed_rendition):
    name = shed_rendition()
    url = get_live_url(unstarted_cluster.nodes[1], "final/144p/playlist.m3u8?viewer=a%20b")
    response = wait_until(
        lambda: (found := fetch_url(url, redirect_limit=0)).status == 307 and found, "a redirect"
    )
    assert urljoin(url, response.headers["Location"]) == url.replace("/144p/", f"/{name}/")
    assert response.headers["Cache-Control"] == "no-store"
    # This takes more than the playlist's last three segments, and so several reloads.
    frame_count = 5 * SEGMENT_FRAME_COUNT
    data = run_program("ffmpeg", "-v", "error", "-i", url, "-an", "-c", "copy", "-frames:v",
                       frame_count, "-f", "h264", "-")
    indexes = decode_indexes(data)
    assert indexes == list(range(indexes[0], indexes[0] + frame_count))


# Those of docs/transcoding.md. video.js would also shrink to the size of 72p, and then keep that.
RETURNING_CONFIGS = {
    "hls.js": {"errorPenaltyExpireMs": 5000},
    "shaka": None,
    "video.js": {"html5": {"vhs": {
        "playlistExclusionDuration": 5, "limitRenditionByPlayerDimensions": False,
    }}},
}


@pytest.mark.parametrize("player", RETURNING_CONFIGS)
def test_stock_player_returns_to_a_shed_rendition(
    browser, unstarted_cluster, shed_rendition, player
):
    cluster = unstarted_cluster
    url = get_live_url(cluster.nodes[1], "final/index.m3u8")

    def has_shown_144p(sequence):
        index = sequence * SEGMENT_FRAME_COUNT
        return evaluate_video(browser, f"video.videoHeight == 144 && window.shownIndex >= {index}")

    with open_stock_player(browser, cluster.vmesh, player, url, RETURNING_CONFIGS[player]):
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
        browser.driver.execute_script(RECORD_OFFSETS, BIT_COUNT, FPS)
        wait_until(lambda: has_shown_144p(0), "a picture of 144p")
        name = shed_rendition()
        sequence = get_renditions(cluster)["source"]["next_sequence"]
        wait_until(lambda: has_shown_144p(sequence), f"a picture of {name}")
        assert evaluate_video(browser, "window.indexOffsets.size") == 1
