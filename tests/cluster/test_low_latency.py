"""Low-latency channels: the parts of real video, also through the loss of a primary's cabinet."""

import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.video import (
    LADDER,
    create_video_channel,
    decode_indexes,
    fetch_body,
    fetch_playlist,
    generate_clip,
    join_segments,
    parse_credentials,
)
from support.viewer import fetch_url, get_live_url
from support.waiting import BackgroundTask, wait_until

PART = re.compile(r'#EXT-X-PART:DURATION=([\d.]+),URI="(\d+)\.(\d+)\.m4s"(,INDEPENDENT=YES)?')
SEGMENT_COUNT = 4
PART_COUNT = 6


class PartViewer(BackgroundTask):
    """Fetches each part before a playlist lists it, and changes node for every request."""

    def __init__(self, nodes, rendition):
        super().__init__()
        self.nodes, self.path = itertools.cycle(nodes), f"final/{rendition}"
        self.bodies, self.entries = {}, {}

    def run(self):
        for sequence, index in itertools.product(range(SEGMENT_COUNT), range(PART_COUNT)):
            self.bodies[sequence, index] = self.fetch_file(f"{sequence}.{index}.m4s")
            text = self.fetch_file(f"playlist.m3u8?_HLS_msn={sequence}&_HLS_part={index}").decode()
            for duration, *key, independent in PART.findall(text):
                entry = float(duration), bool(independent)
                assert self.entries.setdefault(tuple(map(int, key)), entry) == entry
            assert (sequence, index) in self.entries

    def fetch_file(self, name):
        return fetch_body(next(self.nodes), f"{self.path}/{name}")


@pytest.mark.parametrize("rendition", ["source", "144p"])
def test_parts_survive_the_loss_of_the_primary_inside_a_segment(
    cluster, clip_path, start_ffmpeg, rendition
):
    options = ("--codec", "h264", "--ladder", LADDER, "--low-latency")
    channel = parse_credentials(cluster.run_json_command("channel", "create", "final", *options))
    generate_clip(clip_path, 2 * SEGMENT_COUNT)
    candidates = cluster.show_channel("final")["renditions"][rendition]
    owners = {candidates["primary"], *candidates["standbys"]}
    nodes = [node for node in cluster.nodes if node["id"] not in owners]
    viewer = PartViewer(nodes, rendition).start()
    child = start_ffmpeg("rtmp", nodes[0], channel)
    wait_until(lambda: viewer.raise_if_failed() or (1, 1) in viewer.bodies, "a part of segment 1")
    primary = cluster.show_channel("final")["renditions"][rendition]["primary"]
    with cluster.inject_fault("partition", cluster.get_cabinet(primary)):
        cluster.vmesh.wait_for_command(child)
        viewer.join()
        segments = fetch_playlist(nodes[0], viewer.path, SEGMENT_COUNT - 1)
        assert cluster.show_channel("final")["renditions"][rendition]["primary"] != primary

    assert decode_indexes(join_segments(segments)) == list(range(60 * SEGMENT_COUNT))
    for segment in segments:
        keys = [(segment.sequence, index) for index in range(PART_COUNT)]
        assert b"".join(viewer.bodies[key] for key in keys) == segment.body
        assert all(viewer.bodies[key][4:8] == b"moof" for key in keys)
        assert all(0.289 <= viewer.entries[key][0] <= 0.34 for key in keys)
        assert viewer.entries[keys[0]][1]
    text = viewer.fetch_file("playlist.m3u8").decode()
    assert '#EXT-X-RENDITION-REPORT:URI="../72p/playlist.m3u8"' in text
    assert "PART" not in viewer.fetch_file("playlist.m3u8?parts=0").decode()

    cluster.stop()
    cluster.start()
    assert viewer.fetch_file("1.3.m4s") == viewer.bodies[1, 3]


def test_overloaded_node_gives_joins_whole_segments(unstarted_cluster, clip_path, start_ffmpeg):
    cluster = unstarted_cluster.start("--node-option=uplink_mbps=10", cabinet_sizes="1,1,1")
    channel = create_video_channel(cluster, options=["--low-latency"])
    generate_clip(clip_path, 10)
    ingest, node = cluster.nodes[:2]
    start_ffmpeg("rtmp", ingest, channel, input_options=["-stream_loop", "-1"])
    fetch_playlist(node, "final/72p", 0)
    join = fetch_body(node, "final/index.m3u8?relative=1").decode()
    # With its token, the join is not refused at any load.
    join_path = "final/index.m3u8?relative=1&" + re.search(r"admitted=\w+", join)[0]
    wait_until(lambda: b"parts=0" not in fetch_body(node, join_path), "parts")
    stop_event = threading.Event()

    def saturate_uplink():
        while not stop_event.is_set():
            playlist = fetch_body(node, "final/72p/playlist.m3u8").decode()
            name = re.findall(r"^\d+\.m4s$", playlist, re.MULTILINE)[-1]
            for _ in range(20):
                fetch_url(get_live_url(node, f"final/72p/{name}"))

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(saturate_uplink) for _ in range(4)]
        try:
            wait_until(lambda: b"parts=0" in fetch_body(node, join_path), "whole segments")
            assert b"#EXT-X-PART:" in fetch_body(node, "final/72p/playlist.m3u8")
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    wait_until(lambda: b"parts=0" not in fetch_body(node, join_path), "parts again")
