"""P32: each ad cue and each tag of timed metadata appears once in every rendition."""

import re

import pytest

from support.api import Api, issue_backend_credentials
from support.cues import SrtSender, TransportStream, create_splice_insert, create_text_tag
from support.cues import create_time_signal, find_tags, parse_tagged_segments, read_broadcast
from support.ingest import Broadcaster
from support.player import evaluate_video, open_stock_player
from support.video import RENDITIONS, create_video_channel, fetch_body, generate_clip
from support.viewer import get_live_url
from support.waiting import wait_until

FPS = 10
CUES, METADATA = "/v1/channels/final/cues", "/v1/channels/final/metadata"
HOSTILE_TEXT = '"\n#EXT-X-ENDLIST {$x} <b>é'


def get_next_sequence(cluster):
    return cluster.show_channel("final")["renditions"]["source"]["next_sequence"]


def wait_for_segments(cluster, count):
    target = get_next_sequence(cluster) + count
    wait_until(lambda: get_next_sequence(cluster) >= target, f"next_sequence={target}")


def count_signals(cluster, node, result):
    pattern = rf'^vmesh_input_signals_total{{result="{result}"}} (\S+)'
    return float(re.search(pattern, cluster.fetch_metrics(node), re.MULTILINE)[1])


def list_levels(cluster):
    """Return the highest levels of the processes, as each controller knows them."""
    controllers = [process for process in cluster.processes if process["role"] == "controller"]
    views = [Api(cluster, controller_id=entry["id"]).call("GET", "/v1/cluster")
             for entry in controllers]
    processes = [entry for view in views for entry in view["nodes"] + view["controllers"]]
    return {entry["protocol_level"] for entry in processes}


def end_broadcast(cluster, node, renditions=RENDITIONS):
    cluster.run_command("channel", "end", "final")
    return read_broadcast(node, renditions)


def create_signaled_stream(clip_path):
    """16 s with a keyframe each second. Its clock wraps after about 4 s."""
    generate_clip(clip_path, 16, size="256x144", fps=FPS, gop=FPS)
    stream = TransportStream(clip_path, start_s=2**33 // 90_000 - 5)
    insert = create_splice_insert(7, stream.get_pts(5), duration_s=3, adjustment=2**32 + 9)
    stream.add_section(10, insert[:-1] + bytes([insert[-1] ^ 1]))
    stream.add_tag(12, stream.get_pts(1.2), b"not an ID3 tag")
    for index in (15, 30, 60):
        stream.add_section(index, insert)
    start = create_time_signal(8, stream.get_pts(10.5), 0x34, upid=bytes(200))
    stream.add_section(65, start)
    stream.add_section(115, create_time_signal(8, stream.get_pts(13), 0x35))
    for index in range(20, 140, 3):
        stream.add_tag(index, stream.get_pts(index / FPS), create_text_tag("picture", index))
    return stream, insert


def test_srt_signals_appear_once_through_a_backups_takeover(cluster, clip_path):
    channel = create_video_channel(cluster, options=["--low-latency"])
    stream, insert = create_signaled_stream(clip_path)
    main, backup, viewer = cluster.nodes[:3]
    sender = SrtSender(cluster.vmesh, channel, stream, FPS).connect(main).start()
    wait_until(lambda: count_signals(cluster, main, "malformed") == 2, "two malformed signals")
    sender.connect(backup, "backup")
    wait_until(lambda: cluster.show_channel("final")["waiting_ingest"], "the backup")
    wait_until(lambda: get_next_sequence(cluster) >= 4, "a segment of the first break")
    with cluster.inject_fault("kill", [main]):
        sender.join()
        wait_until(lambda: cluster.show_channel("final")["ingest"] is None, "the input's end")
        segments, events = end_broadcast(cluster, viewer)

    assert find_tags(segments, "CUE-OUT(:3.000)?$") == [5, 11]
    assert find_tags(segments, "CUE-IN") == find_tags(segments, ",DURATION=") == [8, 13]
    assert find_tags(segments, f"SCTE35-OUT=0x{insert.hex().upper()}$") == [5]
    assert find_tags(segments, "SCTE35-IN=0xFC") == [13]
    indexes = range(20, 140, 3)
    assert [tag for _, _, tag in events] == [create_text_tag("picture", index) for index in indexes]
    times = [time_s - events[0][1] for _, time_s, _ in events]
    assert times == pytest.approx([(index - 20) / FPS for index in indexes], abs=1e-3)


def test_requests_take_effect_once_through_failovers(cluster, channel, clip_path, start_ffmpeg):
    api = Api(cluster, issue_backend_credentials(cluster))
    cue, metadata = dict(id=HOSTILE_TEXT, duration_s=4), dict(id="goal", text=HOSTILE_TEXT)
    assert api.call("POST", CUES, cue, expected_status=409)["code"] == "off_air"
    for body in ({**cue, "duration_s": 0}, {**cue, "id": "x" * 129}, {**cue, "end": True}, {}):
        assert api.call("POST", CUES, body, expected_status=400)["code"] == "bad_request"
    api.call("POST", METADATA, {**metadata, "text": "é" * 513}, expected_status=400)
    api.call("POST", "/v1/channels/missing/cues", cue, expected_status=404)

    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=2 * FPS)
    main = cluster.nodes[0]
    encoder = start_ffmpeg("rtmp", main, channel)
    wait_for_segments(cluster, 1)
    primary = cluster.get_process(cluster.show_channel("final")["renditions"]["144p"]["primary"])
    backup, viewer, *_ = (node for node in cluster.nodes[1:] if node["id"] != primary["id"])
    start_ffmpeg("rtmp", backup, channel, role="backup")
    assert api.call("POST", CUES, cue) == dict(channel="final", id=HOSTILE_TEXT)
    api.call("POST", METADATA, metadata)
    encoder.kill()
    with cluster.inject_fault("pause", [primary]):
        wait_for_segments(cluster, 1)
    wait_until(lambda: cluster.show_channel("final")["ingest"] == backup["id"], "the takeover")
    api.call("POST", CUES, cue)
    cluster.run_command("channel", "metadata", "final", "goal", "--text", "repeated")
    assert api.call("POST", CUES, dict(id="x", end=True), 404)["code"] == "unknown_cue"
    wait_for_segments(cluster, 2)
    cluster.run_command("channel", "cue", "final", "long", "--duration", "600")
    wait_for_segments(cluster, 2)
    cluster.run_command("channel", "cue", "final", "long", "--end")
    wait_for_segments(cluster, 3)
    segments, events = end_broadcast(cluster, viewer)

    encoded_id = "%22%0A%23EXT-X-ENDLIST %7B%24x%7D %3Cb%3E%C3%A9"
    starts = find_tags(segments, f'ID="({encoded_id}|long)",.*PLANNED-DURATION')
    assert len(starts) == 2 and find_tags(segments, "CUE-OUT:") == starts
    assert len(find_tags(segments, "CUE-IN")) == 2
    assert [tag for _, _, tag in events] == [create_text_tag("goal", HOSTILE_TEXT)]


def test_cues_wait_for_the_finalization_of_an_upgrade(unstarted_cluster, clip_path):
    cap = "max_protocol_level=1"
    options = ("--node-option", cap, "--controller-option", cap)
    cluster = unstarted_cluster.start(*options, cabinet_sizes="1,1,1")
    channel, node = create_video_channel(cluster), cluster.nodes[0]
    generate_clip(clip_path, 4, size="256x144", fps=FPS, gop=FPS)
    stream = TransportStream(clip_path)
    stream.add_section(5, create_splice_insert(1, stream.get_pts(1), duration_s=1))
    stream.add_tag(6, stream.get_pts(1), create_text_tag("a", "b"))
    SrtSender(cluster.vmesh, channel, stream, FPS).connect(node).run()
    wait_until(lambda: count_signals(cluster, node, "protocol_level") == 2, "two skipped signals")
    cue = ("channel", "cue", "synthetic", "first", "--duration", "2")
    synthetic = cluster.create_channel("synthetic")
    assert "finalize-upgrade" in cluster.run_command(*cue, expected_status=1)
    segments, events = end_broadcast(cluster, node)
    assert segments and not find_tags(segments, "") and not events

    cluster.stop()
    for path in cluster.directory.glob("*/*.toml"):
        path.write_text(re.sub(r"(?m)^max_protocol_level.*$", "", path.read_text()))
    cluster.start(cabinet_sizes="1,1,1")
    assert "finalize-upgrade" in cluster.run_command(*cue, expected_status=1)
    wait_until(lambda: list_levels(cluster) == {2}, "the registrations at protocol_level=2")
    cluster.run_command("cluster", "finalize-upgrade")
    broadcaster = Broadcaster(synthetic, cluster.nodes).start()
    wait_until(lambda: broadcaster.acknowledged_count, "the broadcast")
    cluster.run_command(*cue)
    refusal = cluster.run_command("channel", "metadata", "synthetic", "a", "--text", "b",
                                  expected_status=1)
    assert "codec=h264" in refusal

    def has_break():
        text = fetch_body(node, "synthetic/720p/playlist.m3u8").decode()
        return find_tags(parse_tagged_segments(text), "CUE-OUT:2.000")

    wait_until(has_break, "the break")
    broadcaster.stop_event.set()
    broadcaster.join()


# Each collects the ids of date ranges and the text of ID3 frames, as docs/cues.md shows.
LISTENERS = {
    "hls.js": """
        player.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
          for (const range of Object.values(details.dateRanges)) ranges.add(range.id);
        });
        player.on(Hls.Events.FRAG_PARSING_METADATA, (_, { samples }) => {
          for (const sample of samples) texts.add(new TextDecoder().decode(sample.data.slice(21)));
        });""",
    "shaka": """
        player.configure("mediaSource.dispatchAllEmsgBoxes", true);
        player.addEventListener("timelineregionenter", ({ detail }) => ranges.add(detail.id));
        player.addEventListener("metadata", ({ payload }) => {
          if (payload.key === "TXXX") texts.add(`${payload.description}\\0${payload.data}`);
        });""",
}


@pytest.mark.parametrize("name, options", [("hls.js", ["--low-latency"]), ("shaka", [])])
def test_stock_player_reports_a_cue_and_metadata(browser, cluster, clip_path, start_ffmpeg, name,
                                                 options):
    generate_clip(clip_path, 100, size="256x144", fps=FPS, gop=FPS)
    channel, node = create_video_channel(cluster, options=options), cluster.nodes[0]
    start_ffmpeg("rtmp", node, channel)
    wait_for_segments(cluster, 2)
    with open_stock_player(browser, cluster.vmesh, name, get_live_url(node, "final/index.m3u8")):
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")
        browser.driver.execute_script(
            "window.ranges = new Set(); window.texts = new Set();" + LISTENERS[name]
        )
        cluster.run_command("channel", "cue", "final", "halftime", "--duration", "3")
        cluster.run_command("channel", "metadata", "final", "goal", "--text", "1:0 é")
        wait_until(
            lambda: evaluate_video(browser, "[[...ranges], [...texts]]")
            == [["halftime"], ["goal\0" "1:0 é"]],
            "the player's events",
        )
