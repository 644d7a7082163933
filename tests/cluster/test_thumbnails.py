"""GET /live/CHANNEL/thumbnail.jpg."""

import contextlib
import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import list_descendants
from support.signing import SigningKey, fetch_answer, get_error_code, open_session
from support.video import (
    Publisher,
    create_frames,
    create_video_channel,
    decode_indexes,
    generate_clip,
    run_program,
)
from support.viewer import fetch_url, get_live_url
from support.waiting import wait_until

FPS = 10
MAX_AGE_S = 10


class StoppablePublisher(Publisher):
    """Publishes in real time inside a with block."""

    def __init__(self, channel, node, clip):
        self.clip_frames = create_frames(clip)
        super().__init__(channel, node, self._generate_frames())

    def _generate_frames(self):
        for frame in self.clip_frames:
            if self.stop_event.is_set():
                return
            yield frame

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.stop_event.set()
        self.join()


def generate_video(path, size="256x144", gop=2 * FPS):
    return generate_clip(path, 100, size=size, fps=FPS, gop=gop, sample_rate=None)


def get_thumbnail_url(node, path="final"):
    return get_live_url(node, f"{path}/thumbnail.jpg")


def get_size(jpeg):
    command = "ffprobe -v error -show_entries stream=codec_name,width,height -of csv=p=0 -"
    codec, width, height = run_program(*command.split(), data=jpeg).decode().split(",")
    assert codec == "mjpeg"
    return int(width), int(height)


def fetch_recent_thumbnail(node, publisher, path="final"):
    """Wait for a picture that stays within MAX_AGE_S for as long as it may be cached.

    A slow host saves segments late, so only the unit tests assert that of every response.
    """

    def try_fetch():
        publisher.raise_if_failed()
        sent_count = publisher.sent_count
        response = fetch_url(get_thumbnail_url(node, path), timeout_s=10)
        if response.status in (None, 503):
            return None
        assert response.headers["Content-Type"] == "image/jpeg", response.body
        (index,) = decode_indexes(response.body)
        assert index < publisher.sent_count
        cache_duration_s = int(re.search(r"max-age=(\d+)", response.headers["Cache-Control"])[1])
        return (sent_count - index) / FPS + cache_duration_s <= MAX_AGE_S and response

    return wait_until(try_fetch, f"a recent thumbnail at {node['id']}")


def find_thumbnail_server(node):
    for pid in list_descendants(node["pid"]):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0thumbnail\0"):
                return pid


def test_every_node_serves_a_recent_picture_after_the_loss_of_a_decoder_and_a_node(
    cluster, channel, clip_path
):
    cluster.wait_for_active_replicas(channel)
    replica_ids = cluster.show_channel("final")["replicas"]
    ingest, edge, _ = (node for node in cluster.nodes if node["id"] not in replica_ids)
    with StoppablePublisher(channel, ingest, generate_video(clip_path)) as publisher:
        fetch_recent_thumbnail(ingest, publisher)
        assert cluster.get_event_count(edge, "thumbnail_created") == 0
        start_time = time.monotonic()
        with ThreadPoolExecutor(16) as pool:
            responses = list(pool.map(fetch_answer, [get_thumbnail_url(edge)] * 200))
        assert {response.status for response in responses} == {200}
        max_count = 1 + (time.monotonic() - start_time + 5) // 3
        count = wait_until(lambda: cluster.get_event_count(edge, "thumbnail_created"), "an event")
        assert len({response.body for response in responses}) <= max_count >= count

        for node in cluster.nodes:
            response = fetch_recent_thumbnail(node, publisher)
        assert get_size(response.body) == (256, 144)
        assert response.headers["Cache-Control"].startswith("public, max-age=")

        def is_revalidated():
            url = get_thumbnail_url(edge)
            headers = {"If-None-Match": fetch_answer(url).headers["ETag"]}
            return fetch_url(url, headers=headers).status == 304

        wait_until(is_revalidated, "status=304")

        def wait_for_next_picture():
            previous = fetch_recent_thumbnail(edge, publisher).body
            wait_until(lambda: fetch_recent_thumbnail(edge, publisher).body != previous, "a change")

        os.kill(find_thumbnail_server(edge), signal.SIGKILL)
        with cluster.inject_fault("kill", [cluster.get_process(replica_ids[0])]):
            wait_for_next_picture()
        assert find_thumbnail_server(edge)


def test_signed_channel_serves_thumbnails_only_to_a_valid_session(cluster, clip_path):
    key, node = SigningKey(cluster), cluster.nodes[1]
    channel = create_video_channel(cluster, options=["--playback", "signed"])
    with StoppablePublisher(channel, cluster.nodes[0], generate_video(clip_path)) as publisher:
        ann, bob = (open_session(node, key, viewer_id=name) for name in ("ann", "bob"))
        response = fetch_recent_thumbnail(node, publisher, ann)
        assert response.headers["Cache-Control"].startswith("private, max-age=")
        for other in cluster.nodes:
            assert get_error_code(get_thumbnail_url(other)) == "token_required"
        forged = ann[:-1] + ("1" if ann[-1] == "0" else "0")
        assert get_error_code(get_thumbnail_url(node, forged)) == "invalid_session"

        def wait_for_refusal(session, code):
            wait_until(lambda: get_error_code(get_thumbnail_url(node, session)) == code, code)

        cluster.run_command("channel", "revoke", "final", "ann")
        wait_for_refusal(ann, "viewer_revoked")
        fetch_recent_thumbnail(node, publisher, bob)
        assert get_error_code(get_thumbnail_url(node, ann)) == "viewer_revoked"
    cluster.run_command("channel", "update", "final", "--suspended")
    wait_for_refusal(bob, "channel_suspended")


def test_thumbnail_has_the_shape_of_the_input_and_starts_no_encoder(cluster, tmp_path):
    """Neither source has a keyframe in its second segment."""
    node = cluster.nodes[1]
    padded = create_video_channel(cluster, "padded", "256x144:200000:1000")
    idle = create_video_channel(cluster, "idle", options=["--transcoding", "on_demand"])
    clip = generate_video(tmp_path / "clip.mp4", size="160x284", gop=83)
    with (
        StoppablePublisher(padded, cluster.nodes[0], clip) as padded_publisher,
        StoppablePublisher(idle, cluster.nodes[0], clip) as idle_publisher,
    ):
        wait_until(lambda: idle_publisher.sent_count > 5 * FPS, "two segments")
        for name, publisher in (("padded", padded_publisher), ("idle", idle_publisher)):
            assert get_size(fetch_recent_thumbnail(node, publisher, name).body) == (160, 284)
        first = fetch_recent_thumbnail(node, idle_publisher, "idle").body
        wait_until(
            lambda: fetch_recent_thumbnail(node, idle_publisher, "idle").body != first, "a change"
        )

        def list_states():
            renditions = cluster.show_channel("idle")["renditions"]
            states = [renditions[name]["state"] for name in ("144p", "72p")]
            assert "live" not in states
            return states

        wait_until(lambda: list_states() == ["idle", "idle"], "two idle renditions")


def test_thumbnail_keeps_colors_and_channels_without_a_picture_get_an_error(
    cluster, channel, clip_path, start_ffmpeg
):
    graph = "color=0x20c040:s=256x144:r=10,format=rgb24,scale=out_color_matrix=bt709,format=yuv420p"
    run_program(*"ffmpeg -v error -f lavfi -i".split(), graph,
                *"-t 100 -c:v libx264 -g 20 -colorspace bt709".split(), clip_path)
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    jpeg = fetch_answer(get_thumbnail_url(cluster.nodes[1])).body
    command = "ffmpeg -v error -i - -vf scale=1:1 -pix_fmt rgb24 -f rawvideo -"
    assert list(run_program(*command.split(), data=jpeg)) == pytest.approx([32, 192, 64], abs=8)

    def get_refusal(name):
        response = fetch_url(get_thumbnail_url(cluster.nodes[1], name), timeout_s=10)
        if response.status in (None, 200):
            return None
        assert response.headers["Cache-Control"] == "no-store"
        return response.status, json.loads(response.body)["code"]

    cluster.create_channel("synthetic")
    create_video_channel(cluster, "new")
    sound = create_frames(generate_clip(clip_path.with_name("sound.mp4"), 4, size=None))
    Publisher(create_video_channel(cluster, "radio"), cluster.nodes[0], sound, 8).start().join()
    cluster.run_command("channel", "end", "final")
    for name, expected in [
        ("missing", (404, "unknown_channel")),
        ("synthetic", (404, "no_video")),
        ("radio", (404, "no_video")),
        ("new", (503, "off_air")),
        ("final", (503, "off_air")),
    ]:
        wait_until(lambda: get_refusal(name) == expected, f"{expected} for channel={name}")
