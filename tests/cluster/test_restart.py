"""A replica restarts while the cabinet of another one is lost for good."""

import os
import signal

import pytest
from support.codec import Segment
from support.video import decode_indexes, fetch_playlist, generate_clip, join_segments
from support.viewer import fetch_definitive, get_listed_range
from support.video import fetch_body
from support.waiting import wait_until

FAST_MERGE = ("--controller-option", "merge_timeout=1s")


@pytest.fixture
def cluster(unstarted_cluster, request):
    """Three cabinets, so that no node can replace a lost replica. Its parameter is more options."""
    return unstarted_cluster.start(*getattr(request, "param", ()), cabinet_sizes="1,1,1")


def lose_cabinet(cluster, stream, node):
    stream.exclude_node(node["id"])
    cluster.run_command("fault", "kill", "--cabinet", node["cabinet"])
    stream.wait_for_progress()


def test_channel_continues_under_its_urls_after_a_process_restart(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    lost, terminated, killed = cluster.get_replicas(stream.channel)
    lose_cabinet(cluster, stream, lost)
    os.kill(terminated["pid"], signal.SIGTERM)
    wait_until(lambda: cluster.get_process_states()[terminated["id"]] != "running", "the exit")
    for node in (terminated, killed):
        cluster.run_command("fault", "restart", "--node", node["id"])
        stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()


@pytest.mark.parametrize(
    "cluster, needs_command",
    [(FAST_MERGE, False), ((), True)],
    ids=["by_itself", "by_channel_recover"],
    indirect=["cluster"],
)
def test_every_acknowledged_frame_survives_a_power_loss(cluster, stream, needs_command):
    name = stream.channel.name
    first = stream.start_broadcaster()
    stream.wait_for_progress()
    lost, restarted, survivor = cluster.get_replicas(stream.channel)
    lose_cabinet(cluster, stream, lost)
    first.wait_for_acknowledgements(5)  # Part of a segment.
    cluster.run_command("fault", "power-loss", "--node", restarted["id"], "--for", "1ms")
    if needs_command:
        controllers = [node["cabinet"] + "-controller" for node in (restarted, survivor)]
        wait_until(
            lambda: any(cluster.read_events(item, "node_down") for item in controllers),
            "the mark of the lost node",
        )
        cluster.run_command("channel", "recover", name)
    first.join()
    assert first.error["code"] == "session_closed"
    frame_count = first.error["next_frame_index"]
    assert frame_count >= first.acknowledged_count
    stream.stop()
    second = stream.start_broadcaster(frame_count=20)
    second.finish()

    def read_source(node):
        """Return the session and the payload of each frame, under both names."""
        frames, first_sequence = [], 0
        for rendition, has_ended in (("source", True), ("source.2", False)):
            playlist = fetch_definitive(node, f"{name}/{rendition}/playlist.m3u8").body
            if (b"#EXT-X-ENDLIST" in playlist) != has_ended:
                return None
            end_sequence = get_listed_range(playlist).stop
            for sequence in range(first_sequence, end_sequence):
                segment = Segment(fetch_definitive(node, f"{name}/{rendition}/{sequence}.seg").body)
                frames += [(segment.session_id, payload) for _, payload in segment.frames]
            first_sequence = end_sequence
        return frames

    expected = [(first.session_id, item) for item in first.payloads[:frame_count]]
    expected += [(second.session_id, item) for item in second.payloads]
    cluster.run_command("fault", "heal")
    for node in cluster.nodes:
        wait_until(lambda: read_source(node) == expected, f"every frame at {node['id']}")
    assert b"/source.2/playlist.m3u8" in fetch_definitive(survivor, f"{name}/index.m3u8").body
    cluster.wait_for_active_replicas(stream.channel)
    assert cluster.read_events(lost["id"], "replica_excluded")


@pytest.mark.parametrize("cluster", [FAST_MERGE], indirect=True)
def test_h264_pictures_continue_under_the_new_names(cluster, channel, clip_path, start_ffmpeg):
    generate_clip(clip_path, 34, b_frames=0)
    lost, restarted, survivor = cluster.get_replicas(channel)
    child = start_ffmpeg("rtmp", survivor, channel)
    new_names = {"source": "source.2", "72p": "72p.1001"}
    first_segments = {name: fetch_playlist(survivor, f"final/{name}", 0)[0] for name in new_names}
    cluster.run_command("fault", "power-loss", "--cabinet", lost["cabinet"])
    cluster.run_command("fault", "power-loss", "--node", restarted["id"], "--for", "1ms")
    assert "session_closed" in cluster.vmesh.wait_for_command(child, expected_status=1)
    generate_clip(clip_path, 1, b_frames=0)
    cluster.vmesh.wait_for_command(start_ffmpeg("rtmp", survivor, channel))

    def fetch_saved_indexes(name):
        """The old playlist has no proven end yet, so this fetches its segments by number."""
        if fetch_definitive(survivor, f"final/{new_names[name]}/playlist.m3u8").status != 200:
            return []
        segments = fetch_playlist(survivor, f"final/{new_names[name]}", 0)
        for sequence in reversed(range(segments[0].sequence if segments else 0)):
            body = fetch_body(survivor, f"final/{name}/{sequence}.m4s")
            segments.insert(0, first_segments[name]._replace(body=body))
        return [index for item in segments for index in decode_indexes(join_segments([item]))]

    def are_both_sessions_saved():
        source = fetch_saved_indexes("source")
        return source == [*range(len(source) - 30), *range(30)] == fetch_saved_indexes("72p")

    wait_until(are_both_sessions_saved, "each picture of both sessions, without the third replica")
    cluster.run_command("fault", "heal")  # Only the third replica can end the old playlists.

    def fetch_indexes(names):
        playlists = [fetch_definitive(survivor, f"final/{name}/playlist.m3u8") for name in names]
        if any(item.status != 200 for item in playlists):
            return []
        segments = [item for name in names for item in fetch_playlist(survivor, f"final/{name}", 0)]
        return [index for item in segments for index in decode_indexes(join_segments([item]))]

    def has_both_sessions():
        source = fetch_indexes(["source", "source.2"])
        expected = [*range(len(source) - 30), *range(30)]
        return source == expected == fetch_indexes(["72p", "72p.1001"])

    wait_until(has_both_sessions, "each picture of both sessions")
