"""Unusual H.264 from ffmpeg in real time. tests/video has many more cases without a cluster."""

from datetime import datetime

import pytest

from support.video import (
    create_video_channel,
    decode_indexes,
    fetch_body,
    fetch_playlist,
    generate_clip,
    join_segments,
    probe_media,
)
from support.waiting import wait_until

VIDEO_GAP = ["-vf", "select='lt(n,90)+gte(n,180)'", "-fps_mode", "passthrough"]


def list_picture_times(segments):
    packets = probe_media(join_segments(segments))["video"]["packets"]
    return [float(packet["time"] - packets[0]["time"]) for packet in packets]


def test_pauses_and_slideshows_keep_each_picture_at_its_time(cluster, clip_path, start_ffmpeg):
    node = cluster.nodes[0]
    slideshow_path = clip_path.with_name("slideshow.mp4")
    generate_clip(clip_path, 8)
    generate_clip(slideshow_path, 15, fps="1/5", gop=1, sample_rate=None)
    encoder = "-c:v libx264 -tune zerolatency -g 300 -sc_threshold 0".split()
    children = []
    for protocol in ("rtmp", "srt"):
        for name, options, input_options in [
            ("gap", [*VIDEO_GAP, *encoder], []),
            ("slideshow", ["-map", "0"], ["-i", slideshow_path]),
        ]:
            channel = create_video_channel(cluster, f"{name}-{protocol}", "72p:80000:1000")
            children.append(
                start_ffmpeg(protocol, node, channel, *options, input_options=input_options)
            )
    for child in children:
        cluster.vmesh.wait_for_command(child)
    for protocol in ("rtmp", "srt"):
        source = fetch_playlist(node, f"gap-{protocol}/source", 3)[:4]
        assert decode_indexes(join_segments(source)) == [*range(90), *range(180, 240)]
        scaled = fetch_playlist(node, f"gap-{protocol}/72p", 3)[:4]
        indexes = [*range(90), 89, *range(180, 240)]
        assert decode_indexes(join_segments(scaled)) == indexes
        indexes[90] = 120  # Segment 2 starts with a repetition.
        expected_times = [index / 30 for index in indexes]
        assert list_picture_times(scaled) == pytest.approx(expected_times, abs=0.005)
        assert len(probe_media(join_segments(scaled))["audio"]["packets"]) > 7.5 * 48000 / 1024

        slides = fetch_playlist(node, f"slideshow-{protocol}/72p", 2)
        assert decode_indexes(join_segments(slides)) == [0, 1, 2]
        assert list_picture_times(slides) == [0, 5, 10]
        dates = [datetime.fromisoformat(segment.date) for segment in slides]
        assert [(date - dates[0]).total_seconds() for date in dates] == [0, 5, 10]


def test_open_gop_keeps_each_picture_through_a_failover(cluster, clip_path, start_ffmpeg):
    ladder = "360p:200000:1000,144p:200000:1000,72p:80000:1000"
    channel = create_video_channel(cluster, ladder=ladder)
    primary = cluster.get_process(cluster.show_channel("final")["renditions"]["144p"]["primary"])
    node = next(node for node in cluster.nodes if node != primary)
    generate_clip(clip_path, 7)
    # Most checkpoints are near the leading pictures of such a short GOP.
    encoder = "-c:v libx264 -g 6 -x264-params open-gop=1:b-adapt=0:scenecut=0".split()
    child = start_ffmpeg("rtmp", node, channel, *encoder)
    fetch_playlist(node, "final/144p", 0)
    with cluster.inject_fault("partition", [primary]):
        cluster.vmesh.wait_for_command(child)
        segments = fetch_playlist(node, "final/144p", 3)
    assert decode_indexes(join_segments(segments)) == list(range(210))

    def list_variants():
        lines = fetch_body(node, "final/index.m3u8").decode().splitlines()
        return {line.split("/")[-2] for line in lines if not line.startswith("#")}

    # The input has 180 lines, and the source's segments do not start with an IDR picture.
    wait_until(lambda: list_variants() == {"144p", "72p"}, "the variants that fit the input")
