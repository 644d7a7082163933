"""P33: `vmesh recorder` copies each broadcast whole, through failures of itself and of others."""

import contextlib
import json
import signal
from urllib.parse import quote

import pytest

from support.player import evaluate_video, open_stock_player
from support.recording import S3_ENDPOINT, Destination, Recorder, S3Server, serve_directory
from support.video import (
    RENDITIONS,
    Publisher,
    create_frames,
    create_video_channel,
    decode_indexes,
    fetch_body,
    generate_clip,
    run_program,
)
from support.viewer import fetch_definitive
from support.waiting import wait_until

FPS = 10
SEGMENT_FRAME_COUNT = 2 * FPS


@pytest.fixture
def destination(tmp_path):
    with serve_directory(tmp_path / "recordings") as instance:
        yield instance


def generate_frames(path, seconds, size="256x144"):
    return create_frames(generate_clip(path, seconds, size=size, fps=FPS, gop=SEGMENT_FRAME_COUNT))


def publish_frames(cluster, channel, frames, session_id=1):
    Publisher(channel, cluster.nodes[0], frames, speed=4, session_id=session_id).start().join()


def end_broadcast(cluster, destination, *earlier_states):
    cluster.run_command("channel", "end", "final")
    return destination.wait_for_recordings(*earlier_states, "ended")[-1]


def decode_recording(url):
    """Return the index of each picture that ffmpeg reads from the playlist `url`."""
    command = "-map 0:v:0 -c copy -f mpegts -".split()
    return decode_indexes(run_program("ffmpeg", "-v", "error", "-i", url, *command))


def play_recording(browser, vmesh, url):
    """Return the duration, and the played ranges, once hls.js has reached the end."""
    with open_stock_player(browser, vmesh, "hls.js", url):
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
        evaluate_video(browser, "video.playbackRate = 4")
        wait_until(lambda: evaluate_video(browser, "video.ended"), "the end of the recording")
        return evaluate_video(browser, "[video.duration, video.played.length]")


@contextlib.contextmanager
def move_directory(path):
    moved_path = path.rename(path.with_name("moved"))
    yield
    moved_path.rename(path)


@contextlib.contextmanager
def stop_server(server):
    server.kill_process()
    yield
    server.start_process()


@pytest.mark.parametrize("kind", ["file", "s3"])
def test_recording_is_whole_after_loss_of_recorder_storage_and_cabinet(
    vmesh, request, tmp_path, destination, kind
):
    outage = move_directory(tmp_path / "recordings")
    if kind == "s3":
        outage = stop_server(S3Server(vmesh, tmp_path / "minio"))
        prefix = "cup 2027/a+b&c"
        destination = Destination(
            f"s3://matches/{prefix}", f"{S3_ENDPOINT}/matches/{quote(prefix)}/"
        )
    cluster, stream = request.getfixturevalue("cluster"), request.getfixturevalue("stream")
    cluster.run_command("channel", "update", "final", "--record", "true")
    first, second = (Recorder(cluster, destination.url) for _ in range(2))
    broadcaster = stream.start_broadcaster()
    (directory,) = destination.wait_for_recordings("recording")
    destination.wait_for_segments(directory, 1)

    second.process.send_signal(signal.SIGSTOP)
    request.addfinalizer(lambda: second.process.send_signal(signal.SIGCONT))
    with outage:
        wait_until(lambda: first.read_events("destination_failed"), "a failed write")
        first.kill_process()
    first.start_process()
    replica = cluster.get_role_holder(stream.channel, "replica")
    with cluster.inject_fault("power-loss", cluster.get_cabinet(replica)):
        stream.wait_for_progress()
        destination.wait_for_segments(directory, len(stream.get_segments("source")))
        second.process.send_signal(signal.SIGCONT)
    broadcaster.finish()
    stream.verify()
    end_broadcast(cluster, destination)

    for rendition, record in stream.records.items():
        expected = sorted((sequence, entry.body) for sequence, entry in record.segments.items())
        assert destination.read_segments(directory, rendition) == expected
    assert destination.read_json(f"{directory}/recording.json")["gaps"] == []
    assert not first.read_events("recording_gap") + second.read_events("recording_gap")


def test_late_recorder_copies_playable_broadcasts(browser, cluster, clip_path, destination):
    channel = create_video_channel(cluster, options=["--record", "true"])
    frames = generate_frames(clip_path, 6)
    publish_frames(cluster, channel, frames)
    cluster.run_command("channel", "end", "final")
    publish_frames(cluster, channel, frames, session_id=2)
    publish_frames(cluster, channel, generate_frames(clip_path, 4, "320x180"), session_id=3)
    cluster.run_command("channel", "end", "final")
    Recorder(cluster, destination.url)
    first, second = destination.wait_for_recordings("ended", "ended")

    for directory, suffix, sequences in [(first, "", range(3)), (second, ".2", range(3, 8))]:
        for name in RENDITIONS:
            assert destination.read_segments(directory, name) == [
                (sequence, fetch_body(cluster.nodes[0], f"final/{name}{suffix}/{sequence}.m4s"))
                for sequence in sequences
            ]
    playlist = destination.read_object(f"{second}/source/playlist.m3u8").decode()
    assert (playlist.count("#EXT-X-DISCONTINUITY\n"), playlist.count("#EXT-X-MAP:")) == (1, 2)
    assert decode_recording(destination.get_url(f"{first}/index.m3u8")) == list(range(60))
    assert decode_recording(destination.get_url(f"{second}/72p/playlist.m3u8")) == [
        *range(60), *range(40)
    ]
    url = destination.get_url(f"{second}/index.m3u8")
    assert play_recording(browser, cluster.vmesh, url) == [pytest.approx(10, abs=0.5), 1]


def test_recording_with_gap_of_idle_rendition_plays(browser, cluster, clip_path, destination):
    options = ["--record", "true", "--transcoding", "on_demand"]
    channel = create_video_channel(cluster, options=options)
    Recorder(cluster, destination.url)
    frames = generate_frames(clip_path, 6)
    publish_frames(cluster, channel, frames)
    publisher = Publisher(channel, cluster.nodes[0], frames, session_id=2).start()
    path = "final/72p.2/playlist.m3u8"
    wait_until(lambda: fetch_definitive(cluster.nodes[0], path).status == 200, "the ladder")
    publisher.join()
    directory = end_broadcast(cluster, destination)

    segments = destination.read_segments(directory, "72p")
    gap_count = sum(body is None for _, body in segments)
    assert [sequence for sequence, _ in segments] == list(range(6)) and 2 <= gap_count < 6
    gap = dict(rendition="72p", first_sequence=0, segment_count=gap_count, cause="not_transcoded")
    assert gap in destination.read_json(f"{directory}/recording.json")["gaps"]
    indexes = [*range(60), *range(60)]
    assert decode_recording(destination.get_url(f"{directory}/index.m3u8")) == indexes
    url = destination.get_url(f"{directory}/72p/playlist.m3u8")
    assert decode_recording(url) == indexes[gap_count * SEGMENT_FRAME_COUNT :]
    url = destination.get_url(f"{directory}/index.m3u8")
    assert play_recording(browser, cluster.vmesh, url)[0] == pytest.approx(12, abs=0.5)


def test_recorder_role_reads_only_recorded_channels(cluster, clip_path, destination, tmp_path):
    options = ["--record", "true", "--playback", "signed", "--transcoding", "on_demand"]
    channel = create_video_channel(cluster, options=options)
    create_video_channel(cluster, "other", options=["--playback", "signed"])
    credentials = tmp_path / "recorder-credentials"
    cluster.vmesh.run_command("credentials", "issue", "recorder", "archive", "--out", credentials,
                              "--authority", cluster.directory / "authority")
    controller = next(entry for entry in cluster.processes if entry["role"] == "controller")
    recorder = Recorder(cluster, destination.url, "--address", f"{controller['host']}:9090",
                        "--credentials", credentials,
                        "--https-ca-file", cluster.directory / "https-ca.pem")
    publish_frames(cluster, channel, generate_frames(clip_path, 6))
    cluster.run_command("channel", "update", "final", "--suspended", "true")
    directory = end_broadcast(cluster, destination)
    assert destination.list_uris(f"{directory}/index.m3u8") == ["source/playlist.m3u8"]
    assert decode_recording(destination.get_url(f"{directory}/index.m3u8")) == list(range(60))

    for path in ("/v1/channels", "/v1/channels/final", "/v1/cluster", "/v1/playback-keys"):
        assert cluster.fetch_admin(controller, path, credentials=credentials).status == 403
    response = cluster.fetch_admin(controller, "/v1/recorded-channels", credentials=credentials)
    (entry,) = json.loads(response.body)["channels"]
    token, node = entry["token"], cluster.nodes[0]
    assert token not in recorder.log_path.read_text()
    response = fetch_definitive(node, f"final/source/0.m4s?recorder={token}")
    assert (response.status, response.headers["Cache-Control"].split(",")[0]) == (200, "private")
    for path in ("final/source/0.m4s", f"final/source/0.m4s?recorder={'0' * len(token)}",
                 "final/catalog.json", f"other/catalog.json?recorder={token}",
                 f"final/index.m3u8?recorder={token}"):
        assert fetch_definitive(node, path).status == 403, path
    cluster.run_command("channel", "update", "final", "--record", "false")
    wait_until(lambda: fetch_definitive(node, f"final/catalog.json?recorder={token}").status == 403,
               "a refusal of the token")


def test_recorder_refuses_bad_destination(cluster, tmp_path):
    (tmp_path / "file").touch()
    for name in list(cluster.vmesh.environment):
        if name.startswith("AWS_"):
            del cluster.vmesh.environment[name]
    cluster.vmesh.environment.update(HOME=str(tmp_path), AWS_ENDPOINT_URL=S3_ENDPOINT)
    for url, cause in [
        ("recordings", "expected s3://BUCKET/PREFIX or file:///DIRECTORY"),
        (f"file://{tmp_path}/file", "Not a directory"),
        ("s3://Matches", "lower-case"),
        ("s3://matches/a/../b", "no component"),
        ("s3://matches", "AWS_ACCESS_KEY_ID"),
    ]:
        assert cause in cluster.run_command("recorder", "--destination", url, expected_status=1)


def test_recorder_reports_refusal_by_s3(vmesh, request, tmp_path):
    S3Server(vmesh, tmp_path / "minio")
    cluster = request.getfixturevalue("cluster")

    def run_recorder(url):
        return cluster.run_command("recorder", "--destination", url, expected_status=1)

    assert "NoSuchBucket" in run_recorder("s3://missing")
    (tmp_path / "credentials").write_text(
        "[archive]\naws_access_key_id = recorder\naws_secret_access_key = wrong\n"
    )
    vmesh.environment.update(AWS_ACCESS_KEY_ID="", AWS_PROFILE="archive",
                             AWS_SHARED_CREDENTIALS_FILE=str(tmp_path / "credentials"))
    assert "SignatureDoesNotMatch" in run_recorder("s3://matches")
