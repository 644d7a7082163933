"""Real broadcasters: ffmpeg over RTMP and SRT, and `vmesh publish --input`."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import time
from pathlib import Path
from urllib.parse import quote

import pytest

from support.cluster import Channel, list_descendants
from support.video import (
    create_video_channel,
    decode_indexes,
    fetch_playlist,
    generate_clip,
    join_segments,
    parse_credentials,
    probe_media,
    run_program,
)
from support.waiting import wait_until

PROTOCOLS = ("rtmp", "srt")


def fetch_media(cluster, rendition, last_sequence):
    segments = fetch_playlist(cluster.nodes[0], f"final/{rendition}", last_sequence)
    return join_segments(segments[: last_sequence + 1])


def check_saved_clip(cluster, clip, last_sequence, frame_count):
    """The first pictures appear once, with contiguous audio at the clip's offset from them."""
    for rendition in ("72p", "source"):
        data = fetch_media(cluster, rendition, last_sequence)
        assert decode_indexes(data) == list(range(frame_count))
    streams = probe_media(data)
    audio = streams["audio"]["packets"]
    assert {b["pts"] - a["pts"] for a, b in zip(audio, audio[1:])} == {1024}
    expected = clip["audio"]["packets"]
    start = [packet["data"] for packet in expected].index(audio[0]["data"])
    assert start <= 1
    assert all(a["data"] == b["data"] for a, b in zip(audio, expected[start:]))
    offset_s = audio[0]["time"] - streams["video"]["packets"][0]["time"]
    assert float(offset_s) == pytest.approx(float(expected[start]["time"]), abs=0.002)
    assert audio[-1]["time"] > streams["video"]["packets"][-1]["time"] - 0.6


def get_refusal(cluster):
    lines = cluster.run_command("channel", "show", "final").lower().splitlines()
    return "".join(line for line in lines if line.startswith("last refusal"))


def read_arguments(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/cmdline").read_text()
    return ""


def read_logs(cluster):
    paths = [*cluster.directory.glob("*/log.jsonl"), *cluster.directory.glob("*/output.log")]
    return "".join(path.read_text() for path in paths)


@pytest.mark.parametrize(
    "protocol, offset_s",
    [("rtmps", 0), ("rtmp", 2**24 / 1000 - 2), ("srt", 0), ("srt", 2**33 / 90_000 - 4)],
    ids=["rtmps", "rtmp_extended_timestamp", "srt", "srt_timestamp_wrap"],
)
def test_saves_each_frame_of_ffmpeg(cluster, channel, clip_path, start_ffmpeg, protocol, offset_s):
    clip = generate_clip(clip_path, 5, fps="30000/1001", sample_rate=44100)
    options = ["-output_ts_offset", str(offset_s)]
    if protocol == "rtmps":
        options += ["-tls_verify", "1", "-ca_file", cluster.directory / "https-ca.pem"]
    # An SRT sender closes while the receiver still buffers the last frames.
    child = start_ffmpeg(protocol, cluster.nodes[1], channel, *options, query="latency=1500000&")
    cluster.vmesh.wait_for_command(child)
    check_saved_clip(cluster, clip, 2, 150)
    cluster.check_keys_are_secret(channel.stream_key)


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_new_publisher_fences_a_frozen_one(cluster, channel, clip_path, start_ffmpeg, protocol):
    generate_clip(clip_path, 5)
    old = start_ffmpeg(protocol, cluster.nodes[1], channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    old.send_signal(signal.SIGSTOP)  # Its connection stays open, and silent.
    try:
        cluster.vmesh.wait_for_command(start_ffmpeg(protocol, cluster.nodes[1], channel))
    finally:
        old.send_signal(signal.SIGCONT)
    cluster.vmesh.wait_for_command(old, expected_status=1)
    segments = fetch_playlist(cluster.nodes[0], "final/source", 3)
    assert segments[-1].discontinuity_sequence == segments[0].discontinuity_sequence + 1


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_session_ends_promptly_when_the_publisher_is_killed(
    cluster, channel, clip_path, start_ffmpeg, protocol
):
    generate_clip(clip_path, 30, b_frames=0, gop=250)
    child = start_ffmpeg(protocol, cluster.nodes[1], channel)
    fetch_playlist(cluster.nodes[0], "final/source", 1)
    child.kill()
    wait_until(
        lambda: cluster.show_channel("final")["ingest"] is None,
        "the end of the session",
        timeout_s=9,  # Below the session timeout.
    )


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_refusals_name_the_cause_and_never_a_key(
    cluster, channel, clip_path, start_ffmpeg, protocol
):
    generate_clip(clip_path, 5)
    channel = channel._replace(srt_stream_id="")
    wrong_key = "0" * len(channel.stream_key)
    for target, options, cause in [
        (channel._replace(stream_key=wrong_key), [], "unauthorized"),
        (channel._replace(name="other"), [], "unknown_channel"),
        (channel._replace(name=channel.stream_key), [], "resembles a stream key"),
        (channel._replace(name="Final"), [], "bad_url"),
        (channel, ["-c:a", "mp3", "-ar", "44100"], "audio codec is mp3"),
        (channel, ["-c:a", "aac", "-af", "aformat=channel_layouts=5.1(side)"], "config element"),
    ]:
        child = start_ffmpeg(protocol, cluster.nodes[1], target, *options)
        stderr = cluster.vmesh.wait_for_command(child, expected_status=1)
        if protocol == "rtmp":
            assert cause in stderr.lower()
        wait_until(lambda: cause in read_logs(cluster).lower(), f"{cause} in a log")
        if target.name == "final":
            wait_until(lambda: cause in get_refusal(cluster), f"{cause} in channel show")
    cluster.check_keys_are_secret(channel.stream_key, wrong_key)


def test_srt_caller_without_the_passphrase_cannot_replace_the_publisher(
    cluster, channel, clip_path, start_ffmpeg
):
    generate_clip(clip_path, 5)
    node, stream_id = cluster.nodes[1], channel.srt_stream_id
    assert channel.stream_key not in stream_id
    publisher = start_ffmpeg("srt", node, channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    for target in [
        channel._replace(srt_passphrase=channel.stream_key),
        channel._replace(srt_passphrase=""),
        channel._replace(stream_key=stream_id[-32:], srt_stream_id=""),
        channel._replace(srt_stream_id=stream_id[:-32] + "0" * 32),
    ]:
        cluster.vmesh.wait_for_command(start_ffmpeg("srt", node, target), expected_status=1)
    wait_until(lambda: "passphrase is missing" in read_logs(cluster), "the refusal in a log")
    for stolen_key in (channel.srt_passphrase, stream_id[-32:]):
        child = start_ffmpeg("rtmp", node, channel._replace(stream_key=stolen_key))
        assert "unauthorized" in cluster.vmesh.wait_for_command(child, expected_status=1)
    assert publisher.poll() is None

    result = cluster.run_json_command("channel", "rotate-key", "final")
    cluster.vmesh.wait_for_command(publisher, expected_status=1)
    cluster.vmesh.wait_for_command(start_ffmpeg("srt", node, channel), expected_status=1)
    rotated = parse_credentials(result)
    cluster.vmesh.wait_for_command(start_ffmpeg("srt", node, rotated))
    cluster.check_keys_are_secret(channel.stream_key, rotated.stream_key, stream_id[-32:])


def test_required_encryption_leaves_only_the_encrypted_inputs(unstarted_cluster, clip_path,
                                                              start_ffmpeg):
    cluster = unstarted_cluster.start("--node-option", "require_encrypted_ingest=true")
    channel, node = create_video_channel(cluster), cluster.nodes[1]
    generate_clip(clip_path, 3)
    for name in ("ingest_port", "rtmp_port"):
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((node["host"], node[name]))
    unencrypted = start_ffmpeg("srt", node, channel._replace(srt_stream_id=""))
    cluster.vmesh.wait_for_command(unencrypted, expected_status=1)
    wait_until(lambda: "unencrypted: require_encrypted" in read_logs(cluster), "the refusal")
    cluster.vmesh.wait_for_command(start_ffmpeg("srt", node, channel))
    assert decode_indexes(fetch_media(cluster, "source", 0)) == list(range(60))
    options = ["--input", clip_path, "--loop", "--duration=5s"]
    assert "committed" in cluster.vmesh.wait_for_command(start_publish(cluster, channel, *options))


def test_srt_accepts_a_percent_encoded_stream_id(cluster, channel, clip_path):
    generate_clip(clip_path, 3)
    node, stream_id = cluster.nodes[1], quote(f"#!::r=final,m=publish,s={channel.stream_key}")
    url = f"srt://{node['host']}:{node['srt_port']}?streamid={stream_id}"
    run_program("ffmpeg", "-v", "error", "-re", "-i", clip_path, *"-c copy -f mpegts".split(), url)
    assert decode_indexes(fetch_media(cluster, "source", 0)) == list(range(60))


def test_printed_srt_url_works_and_the_gateway_then_idles(cluster, channel, clip_path, run_ffmpeg):
    generate_clip(clip_path, 3)
    url = re.search(r"srt://\S+", cluster.run_command("channel", "rotate-key", "final"))[0]
    assert not set(url) & set("#!")  # GStreamer would end the query, and a shell expand it.
    cluster.vmesh.wait_for_command(run_ffmpeg("-f", "mpegts", url))
    assert decode_indexes(fetch_media(cluster, "source", 1))[:60] == list(range(60))
    [node] = [node for node in cluster.nodes if f"//{node['host']}:" in url]
    # Without Landlock, the gateway's launcher and its supervisors have the same arguments.
    pids = [pid for pid in list_descendants(node["pid"]) if "srt-gateway" in read_arguments(pid)]

    def read_cpu_times_s():
        times_s = {}
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = Path(f"/proc/{pid}/stat").read_text().split()
                times_s[pid] = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
        return times_s

    start_times_s = read_cpu_times_s()
    time.sleep(2)
    used_s = [time_s - start_times_s[pid] for pid, time_s in read_cpu_times_s().items()]
    assert used_s and sum(used_s) < 0.2


def test_srt_answers_from_each_address_of_a_wildcard_host(unstarted_cluster, clip_path,
                                                          start_ffmpeg):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    node = cluster.nodes[0]
    cluster.stop()
    generate_clip(clip_path, 1)
    cluster.vmesh.start_command(*node["argv"][1:], "--set", "host=0.0.0.0",
                                "--set", f"advertise_host={node['host']}")
    for index, host in enumerate(["127.0.0.2", "127.0.0.3"]):
        start_ffmpeg("srt", {**node, "host": host}, Channel(f"channel{index}", "key"),
                     query="connect_timeout=30000&")
        # The caller sends its stream id only after an answer from the address that it called.
        wait_until(lambda: f"channel{index}" in read_logs(cluster), f"a handshake at {host}")


def test_srt_gateway_accepts_a_session_after_its_program_is_replaced(
    unstarted_cluster, tmp_path, clip_path, start_ffmpeg
):
    cluster, build_directory = unstarted_cluster, unstarted_cluster.vmesh.path.parent
    cluster.vmesh.path = Path(shutil.copy(cluster.vmesh.path, tmp_path))
    media_program = Path(shutil.copy(build_directory / "vmesh-media", tmp_path))
    channel = create_video_channel(cluster.start())
    generate_clip(clip_path, 3)
    cluster.vmesh.wait_for_command(start_ffmpeg("srt", cluster.nodes[1], channel))
    fetch_playlist(cluster.nodes[0], "final/source", 1)
    Path(shutil.copy(media_program, tmp_path / "upgrade")).replace(media_program)
    cluster.vmesh.wait_for_command(start_ffmpeg("srt", cluster.nodes[1], channel))
    fetch_playlist(cluster.nodes[0], "final/source", 2)


def start_publish(cluster, channel, *options):
    return cluster.vmesh.start_command(
        "publish", channel.name, "--key", channel.stream_key, "--dir", cluster.directory, *options
    )


def test_looped_file_loses_no_frame_when_the_ingest_node_is_lost(cluster, channel, clip_path):
    generate_clip(clip_path, 4)
    options = ["--input", clip_path, "--loop", "--frames=240", "--json"]
    child = start_publish(cluster, channel, *options)
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    ingest = cluster.show_channel("final")["ingest"]
    with cluster.inject_fault("partition", cluster.get_cabinet(ingest)):
        summary = json.loads(cluster.vmesh.wait_for_command(child).splitlines()[-1])
    assert summary["acknowledged_count"] == 240 and summary["attempt_count"] > 1
    assert decode_indexes(fetch_media(cluster, "source", 3)) == 2 * list(range(120))


@pytest.mark.parametrize("container", ["flv", "mpegts", "matroska"])
def test_publish_reads_a_container(cluster, channel, clip_path, container):
    clip = generate_clip(clip_path, 3)
    data = run_program(*"ffmpeg -v error -i".split(), clip_path, "-c", "copy", "-f", container, "-")
    clip_path.write_bytes(data)
    run_program(
        cluster.vmesh.path, "publish", "final", "--key", channel.stream_key, "--dir",
        cluster.directory, "--input", clip_path if container == "matroska" else "-", data=data,
    )
    check_saved_clip(cluster, clip, 1, 90)


def test_publish_names_an_unusable_input(cluster, channel, clip_path):
    def get_error():
        child = start_publish(cluster, channel, "--input", clip_path)
        return cluster.vmesh.wait_for_command(child, expected_status=1)

    assert "No such file" in get_error()
    run_program(*"ffmpeg -v error -f lavfi -i testsrc=d=1 -c:v mpeg4".split(), clip_path)
    assert "unsupported_codec: the video codec is mpeg4, expected H.264" in get_error()


def test_pipe_continues_through_timestamp_jumps_and_a_new_size(cluster, channel, clip_path):
    data = b""
    for size, offset_s in [("320x180", 500), ("320x180", 9000), ("320x180", 100), ("160x90", 102)]:
        generate_clip(clip_path, 2, size=size)
        data += run_program("ffmpeg", "-v", "error", "-i", clip_path, "-output_ts_offset", offset_s,
                            *"-c copy -f mpegts -".split())
    run_program(cluster.vmesh.path, "publish", "final", "--key", channel.stream_key, "--dir",
                cluster.directory, "--input", "-", data=data)
    segments = fetch_playlist(cluster.nodes[0], "final/72p", 3)
    assert decode_indexes(join_segments(segments)) == 4 * list(range(60))
    assert [segment.duration_s for segment in segments] == pytest.approx([2] * 4, abs=0.1)
    assert [segment.discontinuity_sequence for segment in segments] == [0, 0, 0, 1]


def test_workers_are_confined_and_no_process_or_metric_has_the_key(cluster, channel, clip_path,
                                                                   start_ffmpeg):
    generate_clip(clip_path, 4)
    start_ffmpeg("srt", cluster.nodes[1], channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(cluster.nodes[0], "final/72p", 0)
    confined = set()
    for node in cluster.nodes:
        assert channel.stream_key not in cluster.fetch_metrics(node)
        for pid in list_descendants(node["pid"]):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                arguments = Path(f"/proc/{pid}/cmdline").read_text()
                assert channel.stream_key not in arguments
                if "NoNewPrivs:\t1\nSeccomp:\t2" in Path(f"/proc/{pid}/status").read_text():
                    confined.update(arguments.split("\0"))
    assert {"transcode", "demux"} <= confined
