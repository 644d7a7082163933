"""Sessions and channels without faults."""

from urllib.parse import urljoin

from support.cluster import BITRATES
from support.ingest import GOP_FRAMES, IngestConnection, create_hello
from support.viewer import fetch_definitive, fetch_url, get_live_url
from support.waiting import wait_until

SEQUENCES_PER_GENERATION = 1_000_000_000


def get_frame_counts(stream):
    return [frame_count for _, _, frame_count in stream.get_layout("source")]


def test_end_saves_every_frame_including_the_partial_gop(stream):
    stream.start_broadcaster(frame_count=2 * GOP_FRAMES + 7).finish()
    stream.verify()
    assert get_frame_counts(stream) == [GOP_FRAMES, GOP_FRAMES, 7]
    assert fetch_definitive(stream.nodes[0], "final/source/3.seg").status == 404


def test_partial_gop_is_saved_when_the_broadcaster_vanishes(stream):
    stream.start_broadcaster(frame_count=GOP_FRAMES + 11, sends_end=False).finish()
    stream.verify()
    assert get_frame_counts(stream) == [GOP_FRAMES, 11]


def test_join_offers_each_rendition_at_two_nodes(stream):
    stream.start_broadcaster()
    stream.wait_for_progress()
    for node in stream.nodes:
        lines = fetch_definitive(node, "final/index.m3u8").body.decode().split()
        base_url = get_live_url(node, "final/index.m3u8")
        urls = {urljoin(base_url, line) for line in lines if "playlist.m3u8" in line}
        for rendition in BITRATES:
            assert len([url for url in urls if f"/{rendition}/" in url]) >= 2
        for url in urls:
            wait_until(lambda: fetch_url(url).status == 200, f"status 200 from {url}")


def test_roles_span_three_cabinets(cluster, stream):
    stream.start_broadcaster()
    stream.wait_for_progress()
    state = cluster.show_channel("final")
    assert set(state["renditions"]) == set(BITRATES)
    groups = [[item["primary"], *item["standbys"]] for item in state["renditions"].values()]
    for group in [state["replicas"], *groups]:
        assert len({cluster.get_process(node_id)["cabinet"] for node_id in group}) == 3


def test_second_publisher_fences_the_first(stream):
    first = stream.start_broadcaster()
    first.wait_for_acknowledgements(GOP_FRAMES + 5)
    second = stream.start_broadcaster(stream.nodes[::-1], frame_count=GOP_FRAMES + 5)
    first.join()
    assert first.error["code"] == "session_closed"
    second.finish()
    stream.verify()
    playlist = fetch_definitive(stream.nodes[0], "final/720p/playlist.m3u8").body
    assert playlist.count(b"#EXT-X-DISCONTINUITY\n") == 1


def test_resuming_an_ended_session_gives_session_closed(stream):
    broadcaster = stream.start_broadcaster(frame_count=9)
    broadcaster.finish()
    with IngestConnection(stream.nodes[-1]) as connection:
        connection.send_bytes(create_hello(stream.channel, broadcaster.session_id, 1000))
        error = connection.receive_error()
    assert (error["code"], error["retryable"]) == ("session_closed", False)
    assert error["next_frame_index"] == 9
    stream.verify()


def test_recreated_channel_reuses_no_url_and_no_key(cluster, stream, create_stream):
    stream.start_broadcaster(frame_count=5).finish()
    stream.verify()
    stream.stop()
    cluster.run_command("channel", "delete", "final")
    assert cluster.run_json_command("channel", "list") == {"channels": []}
    for node in stream.nodes:
        wait_until(
            lambda: fetch_definitive(node, "final/index.m3u8").status == 404,
            f"deletion at {node['id']}",
        )

    recreated = create_stream("final", first_sequence=SEQUENCES_PER_GENERATION)
    recreated.start_broadcaster(frame_count=5).finish()
    recreated.verify()

    def is_old_url_gone(node):
        """The response is immutable, so a cache may still return it, but only unchanged."""
        response = fetch_definitive(node, "final/720p/0.seg")
        if response.status != 410:
            stream.records["720p"].record_segment(node, 0, response)
        return response.status == 410

    for node in stream.nodes:
        assert fetch_definitive(node, "final/720p/playlist.m3u8").status == 410
        wait_until(lambda: is_old_url_gone(node), f"status 410 at {node['id']}")
    with IngestConnection(stream.nodes[0]) as connection:
        connection.send_bytes(create_hello(stream.channel, 1))
        assert connection.receive_error()["code"] == "unauthorized"
