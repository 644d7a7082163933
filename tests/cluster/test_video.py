"""H.264 channels: segment boundaries, playlists, failover and failing decoders."""

import os
import re
import shutil
import signal
from datetime import datetime, timezone
import threading
from pathlib import Path

import pytest

from support.cluster import list_descendants
from support.ingest import IngestConnection, MessageType, create_frame, create_hello
from support.video import (
    RENDITIONS,
    Publisher,
    check_content,
    create_frames,
    create_video_channel,
    decode_indexes,
    decode_pictures,
    fetch_body,
    fetch_playlist,
    generate_clip,
    join_segments,
    probe_media,
    run_program,
)
from support.viewer import fetch_definitive, get_live_url
from support.waiting import wait_until


@pytest.fixture
def create_clip(tmp_path):
    return lambda seconds, **options: generate_clip(tmp_path / "clip.mp4", seconds, **options)


def publish_frames(cluster, channel, frames, **options):
    Publisher(channel, cluster.nodes[0], frames, speed=4, **options).run()


def fetch_renditions(cluster, last_sequence):
    """Return each rendition's segments, after checking that their playlists agree."""
    result = {
        name: fetch_playlist(node, f"final/{name}", last_sequence)
        for name, node in zip(RENDITIONS, cluster.nodes)
    }
    timelines = [[segment[:4] for segment in segments] for segments in result.values()]
    assert timelines[0] == timelines[1] == timelines[2]
    assert [segment.sequence for segment in result["source"]] == list(range(last_sequence + 1))
    assert all(segment.duration_s < 2.5 for segment in result["source"])
    return result


def show_rendition(cluster, name):
    return cluster.show_channel("final")["renditions"][name]


def fetch_index(cluster):
    return fetch_body(cluster.nodes[0], "final/index.m3u8").decode()


@pytest.mark.parametrize(
    "options, durations",
    [
        (dict(), [2, 2, 2, 1]),
        (dict(b_frames=0, gop=15), [2, 2, 2, 1]),
        (dict(fps="30000/1001", sample_rate=44100), [2.002, 2.002, 2.002, 1.001]),
    ],
)
def test_aligned_source_is_listed_and_every_rendition_has_each_frame_once(
    cluster, channel, create_clip, options, durations
):
    clip = create_clip(7, **options)
    publish_frames(cluster, channel, create_frames(clip))
    for segments in fetch_renditions(cluster, 3).values():
        check_content(clip, segments)
        assert [segment.duration_s for segment in segments] == durations
        assert decode_indexes(join_segments(segments[1:2])) == list(range(60, 120))
        dates = [datetime.fromisoformat(segment.date) for segment in segments]
        assert (dates[3] - dates[0]).total_seconds() == pytest.approx(sum(durations[:3]))
        assert 0 < (datetime.now(timezone.utc) - dates[0]).total_seconds() < 300
    index = fetch_index(cluster)
    assert "/source/playlist.m3u8" in index
    rate = "29.970" if "fps" in options else "30.000"
    assert f'CODECS="avc1.640014,mp4a.40.2",RESOLUTION=256x144,FRAME-RATE={rate}\n' in index


def test_long_gop_source_is_saved_but_unlisted_and_transcoded_segments_are_independent(
    cluster, channel, create_clip
):
    clip = create_clip(9, gop=250)
    publish_frames(cluster, channel, create_frames(clip))
    renditions = fetch_renditions(cluster, 4)
    for segments in renditions.values():
        check_content(clip, segments)
    indexes = [decode_indexes(join_segments([segment])) for segment in renditions["72p"]]
    assert sum(indexes, []) == list(range(270))
    assert "/source/" not in fetch_index(cluster)
    assert "segment 1 does not start with a keyframe" in cluster.run_command(
        "channel", "show", "final"
    )


def test_accelerated_encoder_keeps_the_initialization_segment(cluster, create_clip):
    channel = create_video_channel(cluster, ladder="480p:500000:1000")
    clip = create_clip(6)
    frames = create_frames(clip)
    # The first 1.5 s arrive at once, so the encoder adds slice threads and later drops them.
    frames = [frame._replace(time_s=frame.time_s - 1.5) for frame in frames]
    Publisher(channel, cluster.nodes[0], frames).run()
    check_content(clip, fetch_playlist(cluster.nodes[0], "final/480p", 2))


@pytest.mark.parametrize("gop", [60, 250])
@pytest.mark.parametrize("rendition", ["source", "144p"])
def test_failover_inside_a_segment_keeps_each_frame_once(
    cluster, channel, create_clip, gop, rendition
):
    clip = create_clip(9, gop=gop)
    primary = cluster.get_process(show_rendition(cluster, rendition)["primary"])
    node = next(node for node in cluster.nodes if node != primary)
    publisher = Publisher(channel, node, create_frames(clip)).start()
    wait_until(lambda: publisher.sent_count >= 150, "the middle of segment 2")
    with cluster.inject_fault("partition", [primary]):
        publisher.join()
        segments = fetch_playlist(node, f"final/{rendition}", 4)
    assert show_rendition(cluster, rendition)["primary"] != primary["id"]
    assert {segment.discontinuity_sequence for segment in segments} == {0}
    for segments in fetch_renditions(cluster, 4).values():
        check_content(clip, segments)


def test_new_session_saves_the_partial_gop_and_continues_numbers_and_times(
    cluster, channel, create_clip
):
    frames = create_frames(create_clip(3))
    for session_id in (1, 2):
        publish_frames(cluster, channel, frames, session_id=session_id)
    for segments in fetch_renditions(cluster, 3).values():
        assert [segment.discontinuity_sequence for segment in segments] == [0, 0, 1, 1]
        assert [segment.date for segment in segments] == sorted({item.date for item in segments})
        packets = probe_media(join_segments(segments))["video"]["packets"]
        times = sorted(packet["pts"] for packet in packets)
        assert times == list(range(times[0], times[0] + 180 * 3000, 3000))
        assert decode_indexes(join_segments(segments)) == 2 * list(range(90))


def test_resolution_change_gives_the_source_a_new_map_and_pads_the_others(
    cluster, channel, create_clip
):
    frames = create_frames(create_clip(3)) + create_frames(create_clip(3, size="180x180"), 3)
    publish_frames(cluster, channel, frames)
    renditions = fetch_renditions(cluster, 3)
    source, scaled = renditions["source"], renditions["144p"]
    assert [segment.discontinuity_sequence for segment in source] == [0, 0, 1, 1]
    assert probe_media(join_segments(source[:2]))["video"]["width"] == 320
    assert probe_media(join_segments(source[2:]))["video"]["width"] == 180
    assert probe_media(join_segments(scaled))["video"]["width"] == 256
    assert decode_indexes(join_segments(scaled[:2])) == list(range(90))
    assert decode_indexes(join_segments(scaled[2:]), crop=144) == list(range(90))
    assert max(decode_pictures(join_segments(scaled[2:]), "crop=48:ih:0:0")) < 16


@pytest.mark.parametrize(
    "options, kind, variant_count",
    [(dict(size=None), "audio", 1), (dict(sample_rate=None), "video", 3)],
)
def test_session_with_one_track_gets_a_placeholder_for_the_other(
    cluster, channel, create_clip, options, kind, variant_count
):
    clip = create_clip(5, **options)
    publish_frames(cluster, channel, create_frames(clip))
    for segments in fetch_renditions(cluster, 2).values():
        streams = probe_media(join_segments(segments))
        assert list(streams) == ["video", "audio"]
        assert len(streams[kind]["packets"]) == len(clip[kind]["packets"])
        assert segments[1].duration_s == pytest.approx(2, abs=0.02)
    index = fetch_index(cluster)
    assert len(re.findall(r'CODECS="avc1.\w+,mp4a.40.2"', index)) == 2 * variant_count


def test_ffmpeg_plays_the_join_url(cluster, channel, create_clip):
    publisher = Publisher(channel, cluster.nodes[0], create_frames(create_clip(11))).start()
    fetch_index(cluster)  # ffmpeg does not retry a join that precedes the second segment.
    url = get_live_url(cluster.nodes[1], "final/index.m3u8")
    output = run_program("ffmpeg", "-v", "fatal", "-i", url, "-frames:v", 150, "-c:v", "ffv1",
                         "-c:a", "flac", "-f", "nut", "-")
    indexes = decode_indexes(output)
    assert indexes == list(range(indexes[0], indexes[0] + 150))
    publisher.join()


def test_rendition_returns_inside_a_gop_after_a_long_pause(cluster, create_clip):
    # 144p claims 15 cores at 30 fps, and fits into a node at 4 fps.
    channel = create_video_channel(cluster, ladder="144p:200000:500000,72p:80000:1000")
    frames = create_frames(create_clip(23))
    # The node reads those by 13 s. During the next 4 s without frames, the rendition needs no cores
    # and starts to skip.
    for frame in create_frames(create_clip(6, fps="4", b_frames=0), start_s=23):
        frames.append(frame._replace(time_s=frame.time_s + 45))
    publish_frames(cluster, channel, frames)
    wait_until(lambda: show_rendition(cluster, "144p")["name"] == "144p.2", "a new generation")
    segments = fetch_playlist(cluster.nodes[0], "final/144p.2", 14)
    assert decode_indexes(join_segments(segments)) == list(range(8, 24))


def test_decoder_crash_loses_no_picture_and_does_not_affect_another_channel(
    unstarted_cluster, create_clip
):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    clip, node = create_clip(7), cluster.nodes[0]
    frames = create_frames(clip)
    other_names = ("a", "b", "c")  # One for each node.
    others = [create_video_channel(cluster, name, "72p:80000:1000") for name in other_names]
    channel = create_video_channel(cluster)
    crash_event = threading.Event()

    def generate_other_frames():
        yield from frames[:-15]
        crash_event.wait(60)  # The other channels stay on air until the crash, however late.
        yield from frames[-15:]

    other_publishers = [Publisher(other, node, generate_other_frames()).start() for other in others]
    for name in other_names:
        fetch_playlist(node, f"{name}/72p", 0)
    other_pids = {pid for item in cluster.nodes for pid in list_descendants(item["pid"])}
    before = {}

    def generate_frames_around_crash():
        yield from frames[:90]
        fetch_playlist(node, "final/144p", 0)
        before.update(show_rendition(cluster, "144p"))
        pids = set(list_descendants(cluster.get_process(before["primary"])["pid"]))
        assert pids & other_pids
        for pid in pids - other_pids:
            os.kill(pid, signal.SIGABRT)
        crash_event.set()
        yield from frames[90:]

    publish_frames(cluster, channel, generate_frames_around_crash())
    for name, publisher in zip(other_names, other_publishers):
        publisher.join()
        check_content(clip, fetch_playlist(node, f"{name}/72p", 3))
        assert "last_error" not in cluster.show_channel(name)["renditions"]["72p"]
    check_content(clip, fetch_renditions(cluster, 3)["144p"])
    after = show_rendition(cluster, "144p")
    assert after["epoch"] == before["epoch"]
    assert "last_error" not in after


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_stopped_or_killed_worker_loses_no_picture(cluster, channel, create_clip, signal_number):
    clip = create_clip(7)
    frames = create_frames(clip)

    def generate_frames_around_signal():
        yield from frames[:90]
        fetch_playlist(cluster.nodes[0], "final/144p", 0)
        primary = cluster.get_process(show_rendition(cluster, "144p")["primary"])
        (pid,) = list_descendants(primary["pid"])
        os.kill(pid, signal_number)
        yield from frames[90:]

    publish_frames(cluster, channel, generate_frames_around_signal())
    for playlist in fetch_renditions(cluster, 3).values():
        check_content(clip, playlist)


def test_workers_exit_after_the_session(cluster, channel, create_clip):
    def has_workers():
        return any(list_descendants(node["pid"]) for node in cluster.nodes)

    publisher = Publisher(channel, cluster.nodes[0], create_frames(create_clip(3))).start()
    wait_until(has_workers, "a worker")
    publisher.join()
    wait_until(lambda: not has_workers(), "the exit of the workers")


def test_missing_worker_program_is_reported_and_does_not_affect_the_source(
    vmesh, unstarted_cluster, create_clip, tmp_path
):
    worker_path = vmesh.path.with_name("vmesh-media")
    vmesh.path = Path(shutil.copy(vmesh.path, tmp_path))
    cluster = unstarted_cluster.start()
    clip = create_clip(3)
    publish_frames(cluster, create_video_channel(cluster), create_frames(clip))
    check_content(clip, fetch_playlist(cluster.nodes[0], "final/source", 1))
    error = wait_until(lambda: show_rendition(cluster, "72p").get("last_error"), "last_error")
    assert f"cannot start {tmp_path}/vmesh-media" in error
    shutil.copy(worker_path, tmp_path)
    check_content(clip, fetch_playlist(cluster.nodes[0], "final/72p", 1))


def test_undecodable_gop_repeats_a_picture_and_is_reported(cluster, channel, create_clip):
    clip = create_clip(6)
    for packet in clip["video"]["packets"][60:120]:
        packet["data"] = (40).to_bytes(4) + b"\x65" + bytes([0, 1] * 19) + b"\x80"
    publish_frames(cluster, channel, create_frames(clip))
    indexes = decode_indexes(join_segments(fetch_renditions(cluster, 2)["144p"]))
    rendition = show_rendition(cluster, "144p")
    # A successor that takes over inside that GOP has no previous picture. It emits black, index 0.
    repeat_count = 60 if rendition["epoch_cause"] == "first_lease" else indexes.count(59) - 1
    concealed = [59] * repeat_count + [0] * (60 - repeat_count)
    assert indexes == [*range(60), *concealed, *range(120, 180)]
    assert "cannot decode a packet" in rendition["last_error"]


def test_gop_over_20_s_is_refused_with_its_cause(cluster, channel, create_clip):
    frames = create_frames(create_clip(21, fps="5", gop=1000))
    with IngestConnection(cluster.nodes[0]) as connection:
        connection.send_bytes(create_hello(channel, 1, codec="h264"))
        connection.receive_until(MessageType.READY)
        for index, frame in enumerate(frames[:102]):
            connection.send_bytes(create_frame(index, frame.payload))
        error = connection.receive_error()
    assert (error["code"], error["retryable"]) == ("gop_too_long", False)
    assert "keyframe interval" in error["message"]


def test_wrong_codec_and_wrong_urls_get_errors(cluster, channel):
    node = cluster.nodes[0]
    for target, codec in ((channel, "synthetic"), (cluster.create_channel("other"), "h264")):
        with IngestConnection(node) as connection:
            connection.send_bytes(create_hello(target, 1, codec=codec))
            assert connection.receive_error()["code"] == "codec_mismatch"
    for path in ("final/72p/0.seg", "other/720p/0.m4s", "final/72p/init1-00.mp4"):
        assert fetch_definitive(node, path).status == 404
    error = cluster.run_command(
        "channel", "create", "bad", "--codec", "h264", "--ladder", "hd:1000:0", expected_status=1
    )
    assert "expected HEIGHTp or WIDTHxHEIGHT" in error
