"""ffmpeg stays on air through an outage of its node, and with a backup through its loss."""

import contextlib
import operator
import time
from fractions import Fraction

import pytest

from support.encoders import format_url
from support.video import (
    decode_indexes,
    fetch_playlist,
    generate_clip,
    join_segments,
    probe_media,
)
from support.waiting import wait_until

FIFO_OPTIONS = ("queue_size=1000:drop_pkts_on_overflow=1:attempt_recovery=1:recover_any_error=1"
                ":recovery_wait_time=1:restart_with_keyframe=1")


def select_spare_nodes(cluster, channel):
    """Return the nodes without a replica."""
    replicas = cluster.get_replicas(channel)
    return [node for node in cluster.nodes if node not in replicas]


class Recorder:
    """Collects the segments of a rendition, of which a playlist lists only the last few."""

    def __init__(self, node, rendition="source"):
        self.node, self.path, self.segments = node, f"final/{rendition}", {}

    def fetch_until(self, last_sequence):
        for sequence in range(len(self.segments), last_sequence + 1):
            for segment in fetch_playlist(self.node, self.path, sequence):
                self.segments[segment.sequence] = segment
        return list(self.segments.values())


def check_seamless(segments, picture_count):
    data = join_segments(segments)
    assert decode_indexes(data) == list(range(picture_count))
    assert {segment.discontinuity_sequence for segment in segments} == {0}
    return data


@contextlib.contextmanager
def inject_outage(cluster, channel, ingest, lost):
    """Cut off the uplink of `ingest`, or two of the three replicas."""
    with contextlib.ExitStack() as stack:
        if lost == "uplink":
            stack.enter_context(cluster.inject_fault("partition", [ingest]))
        else:
            first, second, _ = cluster.get_replicas(channel)
            stack.enter_context(cluster.inject_fault("partition", [first]))
            stack.enter_context(cluster.inject_fault("pause", [second]))
        yield


@pytest.mark.parametrize("lost", ["uplink", "quorum"])
def test_rtmp_session_loses_no_frame_in_an_outage(cluster, channel, clip_path, start_ffmpeg, lost):
    generate_clip(clip_path, 12)
    ingest, viewer, _ = select_spare_nodes(cluster, channel)
    child = start_ffmpeg("rtmp", ingest, channel)
    fetch_playlist(viewer, "final/source", 0)
    with inject_outage(cluster, channel, ingest, lost):
        time.sleep(4)
    cluster.vmesh.wait_for_command(child)
    for rendition in ("source", "72p"):
        check_seamless(Recorder(viewer, rendition).fetch_until(5), 360)


@pytest.mark.parametrize("lost", ["uplink", "quorum"])
def test_srt_session_resumes_at_a_keyframe_after_an_outage(cluster, channel, clip_path,
                                                           start_ffmpeg, lost):
    clip = generate_clip(clip_path, 12, b_frames=0)
    ingest, viewer, _ = select_spare_nodes(cluster, channel)
    child = start_ffmpeg("srt", ingest, channel)
    recorder = Recorder(viewer)
    recorder.fetch_until(0)
    with inject_outage(cluster, channel, ingest, lost):
        time.sleep(4)
    cluster.vmesh.wait_for_command(child)
    wait_until(lambda: cluster.show_channel("final")["state"] == "off_air", "the session's end")

    def fetch_complete_output():
        count = cluster.show_channel("final")["renditions"]["source"]["next_sequence"]
        data = join_segments(recorder.fetch_until(count - 1))
        return decode_indexes(data)[-1] == 359 and data

    data = wait_until(fetch_complete_output, "the last picture")
    indexes, streams = decode_indexes(data), probe_media(data)
    start_time = streams["video"]["packets"][-1]["time"] - Fraction(359, 30)
    sound = streams["audio"]["packets"][-20]
    assert any(packet["data"] == sound["data"]
               and abs(sound["time"] - start_time - packet["time"]) < 0.002
               for packet in clip["audio"]["packets"])
    assert all(b == a + 1 or (b > a and b % 60 == 0) for a, b in zip(indexes, indexes[1:]))
    assert len(indexes) >= 360 - 6 * 30 - 5


def wait_for_ingest(cluster, node, waiting_nodes=()):
    expected = node["id"], [waiting["id"] for waiting in waiting_nodes]
    get_publishers = operator.itemgetter("ingest", "waiting_ingest")
    wait_until(lambda: get_publishers(cluster.show_channel("final")) == expected, f"{expected}")


def test_newer_publisher_fences_one_in_an_outage(cluster, channel, clip_path, start_ffmpeg):
    generate_clip(clip_path, 100, fps="10", gop=20)
    first, second, viewer = select_spare_nodes(cluster, channel)
    child = start_ffmpeg("rtmp", first, channel)
    fetch_playlist(viewer, "final/source", 0)
    with cluster.inject_fault("partition", [first]):
        start_ffmpeg("rtmp", second, channel)
        wait_for_ingest(cluster, second)
    assert child.wait(60) != 0
    sequence = cluster.show_channel("final")["renditions"]["source"]["next_sequence"] + 2
    segments = Recorder(viewer).fetch_until(sequence)
    indexes = decode_indexes(join_segments([s for s in segments if s.discontinuity_sequence > 0]))
    assert indexes == list(range(len(indexes)))


def test_channel_show_warns_of_two_main_publishers(cluster, channel, clip_path, start_ffmpeg):
    generate_clip(clip_path, 100, fps="10", gop=20)
    for node in 2 * select_spare_nodes(cluster, channel)[:2]:
        assert "competing_publishers" not in cluster.run_command("channel", "show", "final")
        start_ffmpeg("rtmp", node, channel)
        wait_for_ingest(cluster, node)
    wait_until(lambda: "competing_publishers" in cluster.run_command("channel", "show", "final"),
               "the warning")


def list_session_events(cluster):
    events = cluster.run_json_command("events")["events"]
    return [event["type"] for event in events if event["type"].startswith("session.")]


def start_tee(run_ffmpeg, channel, main, backup, backup_protocol="rtmp"):
    container = "flv" if backup_protocol == "rtmp" else "mpegts"
    outputs = [f"[f=flv]{format_url('rtmp', main, channel)}",
               f"[f={container}]{format_url(backup_protocol, backup, channel, role='backup')}"]
    run_ffmpeg(*"-map 0 -tag:v 7 -tag:a 10 -f tee -use_fifo 1 -fifo_options".split(), FIFO_OPTIONS,
               "|".join(outputs))


@pytest.mark.parametrize("cause", ["outage", "drain"])
def test_backup_stays_on_air_after_the_main_returns(cluster, channel, clip_path, run_ffmpeg, cause):
    generate_clip(clip_path, 100, fps="10", gop=20)
    main, backup, viewer = select_spare_nodes(cluster, channel)
    start_tee(run_ffmpeg, channel, main, backup)
    recorder = Recorder(viewer)
    recorder.fetch_until(0)
    wait_for_ingest(cluster, main, [backup])
    with contextlib.ExitStack() as stack:
        if cause == "drain":
            cluster.run_command("node", "drain", main["id"])
            stack.callback(cluster.run_command, "node", "undrain", main["id"])
        else:
            stack.enter_context(cluster.inject_fault("partition", [main]))
        wait_until(lambda: cluster.show_channel("final")["ingest"] == backup["id"], "the switch")
    wait_for_ingest(cluster, backup, [main])
    segment_count = cluster.show_channel("final")["renditions"]["source"]["next_sequence"] + 2
    check_seamless(recorder.fetch_until(segment_count - 1)[:segment_count], 20 * segment_count)
    assert cluster.show_channel("final")["ingest"] == backup["id"]
    assert wait_until(lambda: list_session_events(cluster), "the start") == ["session.started"]


@pytest.mark.parametrize("backup_protocol, fault", [("rtmp", "partition"), ("srt", "kill")])
def test_tee_loses_no_frame_with_the_main_node(cluster, channel, clip_path, run_ffmpeg,
                                               backup_protocol, fault):
    clip = generate_clip(clip_path, 10, sample_rate=44100)
    main, backup, viewer = select_spare_nodes(cluster, channel)
    start_tee(run_ffmpeg, channel, main, backup, backup_protocol)
    fetch_playlist(viewer, "final/source", 0)
    state = cluster.show_channel("final")
    assert (state["ingest"], state["waiting_ingest"]) == (main["id"], [backup["id"]])
    time.sleep(0.7)
    with cluster.inject_fault(fault, [main]):
        for rendition in ("72p", "source"):
            data = check_seamless(Recorder(viewer, rendition).fetch_until(4), 300)
    audio, expected = probe_media(data)["audio"]["packets"], clip["audio"]["packets"]
    assert {b["pts"] - a["pts"] for a, b in zip(audio, audio[1:])} == {1024}
    sound = b"".join(packet["data"] for packet in audio[10:400])
    assert sound in b"".join(packet["data"] for packet in expected)


def test_independent_backup_takes_over_from_a_killed_encoder(cluster, channel, clip_path,
                                                             start_ffmpeg):
    generate_clip(clip_path, 30)
    main, backup, viewer = select_spare_nodes(cluster, channel)
    child = start_ffmpeg("rtmp", main, channel)
    fetch_playlist(viewer, "final/source", 0)
    start_ffmpeg("rtmp", backup, channel, *"-c:v libx264 -g 60 -sc_threshold 0".split(),
                 role="backup")
    fetch_playlist(viewer, "final/source", 1)
    assert cluster.show_channel("final")["ingest"] == main["id"]
    child.kill()
    wait_until(lambda: cluster.show_channel("final")["ingest"] == backup["id"], "the takeover")
    assert f"backup publisher at {backup['id']}" in cluster.run_command("channel", "show", "final")
    sequence = cluster.show_channel("final")["renditions"]["72p"]["next_sequence"] + 2
    last = fetch_playlist(viewer, "final/72p", sequence)[-1]
    indexes = decode_indexes(join_segments([last]))
    assert last.discontinuity_sequence == 1
    expected = ["session.started", "session.ended", "session.started"]
    wait_until(lambda: list_session_events(cluster) == expected, "the events of both sessions")
    assert indexes == list(range(indexes[0], indexes[0] + 60))
