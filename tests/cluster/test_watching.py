"""The end of a broadcast, rewind playlists, a caching proxy in front, and TLS 1.2."""

import contextlib
import gzip
import http.client
import re
import ssl
import urllib.request
from urllib.parse import urljoin

import pytest

from support.ingest import Broadcaster
from support.proxy import PROXY_URL, start_proxy
from support.video import decode_indexes, fetch_body, generate_clip, run_program
from support.viewer import fetch_url, get_listed_range, get_live_url
from support.waiting import wait_until


def list_uris(playlist):
    return [line for line in playlist.decode().splitlines() if not line.startswith("#")]


def test_channel_end_closes_both_publishers_and_a_later_broadcast_has_new_urls(
    cluster, channel, clip_path, start_ffmpeg
):
    generate_clip(clip_path, 30)
    main, backup, viewer = cluster.nodes[:3]
    children = [start_ffmpeg("rtmp", main, channel)]
    fetch_body(viewer, "final/source/playlist.m3u8?_HLS_msn=0")
    children.append(start_ffmpeg("srt", backup, channel, role="backup"))
    wait_until(lambda: cluster.show_channel("final")["waiting_ingest"], "the backup")
    cluster.run_command("channel", "end", "final")
    for child in children:
        assert child.wait(60) != 0
    state = cluster.show_channel("final")
    assert (state["state"], state["last_end"]["cause"]) == ("ended", "operator_ended")

    def fetch_playlists():
        paths = [f"final/{name}/playlist.m3u8?rewind=1" for name in ("source", "72p")]
        return [{fetch_body(node, path) for node in cluster.nodes} for path in paths]

    playlists = fetch_playlists()
    assert all(len(texts) == 1 and min(texts).endswith(b"#EXT-X-ENDLIST\n") for texts in playlists)
    start_ffmpeg("rtmp", main, channel)

    def find_new_variant():
        uris = list_uris(fetch_body(viewer, "final/index.m3u8"))
        return next((uri for uri in uris if "/72p.2/" in uri), None)

    new_playlist = fetch_url(wait_until(find_new_variant, "a new name")).body
    assert b"MEDIA-SEQUENCE:%d\n" % len(list_uris(min(playlists[0]))) in new_playlist
    assert fetch_playlists() == playlists
    source, transcoded = (
        decode_indexes(run_program(
            *"ffmpeg -v error -i".split(), get_live_url(viewer, f"final/{name}/playlist.m3u8"),
            *"-c copy -f nut -".split()))
        for name in ("source", "72p")
    )
    assert len(source) >= 60 and source == transcoded
    assert "unknown_channel" in cluster.run_command("channel", "end", "other", expected_status=1)


def test_rewind_through_a_caching_proxy(cluster, tmp_path):
    channel, node = cluster.create_channel("final"), cluster.nodes[0]
    broadcaster = Broadcaster(channel, [node]).start()
    start_proxy(cluster.vmesh, tmp_path, node, cluster.nodes[1])
    join_url = f"{PROXY_URL}/live/final/index.m3u8?rewind=1"

    def fetch_success(url):
        return wait_until(lambda: (response := fetch_url(url)).status == 200 and response, url)

    join = fetch_success(join_url)
    assert b"://" not in join.body and join.headers["Cache-Control"] == "max-age=1"
    playlist_url = urljoin(join_url, list_uris(join.body)[-1])
    blocking_url = playlist_url + "&_HLS_msn=7"
    playlist = fetch_success(blocking_url).body
    listed = get_listed_range(playlist)
    assert listed.start == 0 and b"CAN-SKIP-UNTIL=12" in playlist
    assert fetch_success(blocking_url).headers["X-Cache"] == "HIT"
    # A cached copy of this URL could be older than a playlist that its viewer has seen.
    assert {fetch_success(playlist_url).headers["X-Cache"] for _ in range(2)} == {"MISS"}
    for uri in list_uris(playlist):
        first, second = (fetch_success(urljoin(playlist_url, uri)) for _ in range(2))
        assert second.headers["X-Cache"] == "HIT"
        assert first.body == second.body == fetch_body(node, f"final/360p/{uri}")

    delta = fetch_success(blocking_url + "&_HLS_skip=YES").body
    skipped_count = int(re.search(rb"SKIPPED-SEGMENTS=(\d+)", delta)[1])
    assert list_uris(delta) == [f"{skipped_count + index}.seg" for index in range(6)]
    request = urllib.request.Request(blocking_url, headers={"Accept-Encoding": "gzip"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        assert response.headers["Content-Encoding"] == "gzip"
        assert gzip.decompress(response.read()).startswith(playlist)
    broadcaster.stop_event.set()
    broadcaster.join()


def test_viewer_with_tls_1_2_needs_an_aead_cipher(cluster, channel, clip_path, start_ffmpeg):
    generate_clip(clip_path, 2)
    node = cluster.nodes[0]
    start_ffmpeg("rtmp", node, channel)
    fetch_body(node, "final/source/playlist.m3u8?_HLS_msn=0")

    def fetch_segment(ciphers):
        context = ssl.create_default_context(cafile=cluster.directory / "https-ca.pem")
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(ciphers)
        connection = http.client.HTTPSConnection(node["host"], node["https_port"], context=context)
        with contextlib.closing(connection):
            connection.request("GET", "/live/final/source/0.m4s")
            return connection.getresponse().read()

    for ciphers in ("ECDHE+AESGCM", "ECDHE+CHACHA20"):
        assert fetch_segment(ciphers) == fetch_body(node, "final/source/0.m4s")
    with pytest.raises(ssl.SSLError):
        fetch_segment("ECDHE+SHA1:ECDHE+SHA256")
