"""Real broadcasters: ffmpeg over RTMP and SRT, and `vmesh publish --input`."""

import json
import subprocess
from urllib.parse import quote

import pytest

from support.video import (
    create_video_channel,
    decode_indexes,
    fetch_playlist,
    generate_clip,
    join_segments,
    probe_media,
    run_program,
)
from support.waiting import wait_until

CONTAINERS = {"rtmp": "flv", "srt": "mpegts"}


@pytest.fixture
def channel(cluster):
    return create_video_channel(cluster)


@pytest.fixture
def clip_path(tmp_path):
    return tmp_path / "clip.mp4"


@pytest.fixture
def start_ffmpeg(vmesh, clip_path):
    """A function that sends the clip in real time. The vmesh fixture stops the process."""

    def start(protocol, node, channel, *options, input_options=()):
        url = f"{protocol}://{node['host']}:{node[protocol + '_port']}"
        if protocol == "rtmp":
            url += f"/live/{channel.name}?key={channel.stream_key}"
        else:
            url += f"?linger=2&streamid=#!::r={channel.name},m=publish,s={channel.stream_key}"
        command = ["ffmpeg", "-nostdin", "-v", "error", "-re", *input_options, "-i", clip_path]
        command += ["-c", "copy", *options, "-f", CONTAINERS[protocol], url]
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        vmesh.children.append(subprocess.Popen(command, **pipes))
        return vmesh.children[-1]

    return start


def fetch_media(cluster, rendition, last_sequence):
    segments = fetch_playlist(cluster.nodes[0], f"final/{rendition}", last_sequence)
    return join_segments(segments[: last_sequence + 1])


def check_content(cluster, clip, last_sequence, frame_count):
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


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("*/*.[lj][os]*[gl]"))


@pytest.mark.parametrize(
    "protocol, offset_s",
    [("rtmp", 0), ("rtmp", 2**24 / 1000 - 2), ("srt", 0), ("srt", 2**33 / 90_000 - 4)],
    ids=["rtmp", "rtmp_extended_timestamp", "srt", "srt_timestamp_wrap"],
)
def test_saves_each_frame_of_ffmpeg(cluster, channel, clip_path, start_ffmpeg, protocol, offset_s):
    clip = generate_clip(clip_path, 5, fps="30000/1001", sample_rate=44100)
    child = start_ffmpeg(protocol, cluster.nodes[1], channel, "-output_ts_offset", str(offset_s))
    cluster.vmesh.wait_for_command(child)
    if protocol == "rtmp":
        check_content(cluster, clip, 2, 150)
    else:  # An SRT sender that closes discards what is in the receiver's latency buffer.
        check_content(cluster, clip, 1, 120)
        assert decode_indexes(fetch_media(cluster, "source", 2))[:135] == list(range(135))


@pytest.mark.parametrize("protocol", CONTAINERS)
def test_new_publisher_fences_the_old_one(cluster, channel, clip_path, start_ffmpeg, protocol):
    generate_clip(clip_path, 5)
    old = start_ffmpeg(protocol, cluster.nodes[1], channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    new = start_ffmpeg(protocol, cluster.nodes[1], channel)
    cluster.vmesh.wait_for_command(old, expected_status=1)
    cluster.vmesh.wait_for_command(new)
    segments = fetch_playlist(cluster.nodes[0], "final/source", 3)
    assert segments[-1].discontinuity_sequence == segments[0].discontinuity_sequence + 1


@pytest.mark.parametrize("protocol", CONTAINERS)
def test_session_ends_promptly_when_the_publisher_is_killed(
    cluster, channel, clip_path, start_ffmpeg, protocol
):
    generate_clip(clip_path, 30, b_frames=0, gop=250)
    child = start_ffmpeg(protocol, cluster.nodes[1], channel)
    fetch_playlist(cluster.nodes[0], "final/source", 1)
    child.kill()
    wait_until(
        lambda: cluster.run_json_command("channel", "show", "final")["ingest"] is None,
        "the end of the session",
        timeout_s=8,  # Below the session timeout.
    )


@pytest.mark.parametrize("protocol", CONTAINERS)
def test_refusals_name_the_cause_and_never_a_key(
    cluster, channel, clip_path, start_ffmpeg, protocol
):
    generate_clip(clip_path, 5)
    wrong_key = "0" * len(channel.stream_key)
    for target, options, cause in [
        (channel._replace(stream_key=wrong_key), [], "unauthorized"),
        (channel._replace(name="other"), [], "unknown_channel"),
        (channel._replace(name="Final"), [], "bad_url"),
        (channel, ["-c:a", "mp3", "-ar", "44100"], "audio codec is mp3"),
    ]:
        child = start_ffmpeg(protocol, cluster.nodes[1], target, *options)
        stderr = cluster.vmesh.wait_for_command(child, expected_status=1)
        if protocol == "rtmp":
            assert cause in stderr.lower()
        wait_until(lambda: cause in read_logs(cluster).lower(), f"{cause} in a log")
    assert channel.stream_key not in read_logs(cluster) and wrong_key not in read_logs(cluster)


def test_srt_accepts_a_percent_encoded_stream_id(cluster, channel, clip_path):
    generate_clip(clip_path, 3)
    node, stream_id = cluster.nodes[1], quote(f"#!::r=final,m=publish,s={channel.stream_key}")
    url = f"srt://{node['host']}:{node['srt_port']}?streamid={stream_id}"
    run_program("ffmpeg", "-v", "error", "-re", "-i", clip_path, *"-c copy -f mpegts".split(), url)
    assert decode_indexes(fetch_media(cluster, "source", 0)) == list(range(60))


def start_publish(cluster, channel, *options):
    return cluster.vmesh.start_command(
        "publish", channel.name, "--key", channel.stream_key, "--dir", cluster.directory, *options
    )


def test_looped_file_loses_no_frame_when_the_ingest_node_is_lost(cluster, channel, clip_path):
    generate_clip(clip_path, 4)
    options = ["--input", clip_path, "--loop", "--frames=240", "--json"]
    child = start_publish(cluster, channel, *options)
    fetch_playlist(cluster.nodes[0], "final/source", 0)
    ingest = cluster.run_json_command("channel", "show", "final")["ingest"]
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
    check_content(cluster, clip, 1, 90)


def test_publish_names_an_unusable_input(cluster, channel, clip_path):
    def get_error():
        child = start_publish(cluster, channel, "--input", clip_path)
        return cluster.vmesh.wait_for_command(child, expected_status=1)

    assert "No such file" in get_error()
    run_program(*"ffmpeg -v error -f lavfi -i testsrc=d=1 -c:v mpeg4".split(), clip_path)
    assert "unsupported_codec: the video codec is mpeg4, expected H.264" in get_error()
