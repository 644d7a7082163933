"""Signed channels: tokens, sessions, revocations and the deletion of keys."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Channel
from support.ingest import Broadcaster
from support.player import evaluate_video, list_requested_urls, open_stock_player
from support.proxy import PROXY_URL, start_proxy
from support.signing import SigningKey, fetch_answer, get_error_code, list_urls, open_session
from support.video import create_video_channel, generate_clip
from support.viewer import fetch_url, get_listed_range, get_live_url
from support.waiting import LIVENESS_TIMEOUT_S, wait_until

CABINET_SIZES = "1,1,1,1"
PAGED_VIEWER_COUNT = 1300  # Two requests, and ten pages.


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster.start(cabinet_sizes=CABINET_SIZES)


@pytest.fixture
def key(cluster):
    return SigningKey(cluster)


def create_signed_channel(cluster, *options):
    options = ("--playback", "signed", "--ladder", cluster.ladder, *options)
    result = cluster.run_json_command("channel", "create", "final", *options)
    return Channel(result["channel"], result["stream_key"])


@contextlib.contextmanager
def publish_frames(cluster, channel):
    broadcaster = Broadcaster(channel, cluster.nodes).start()
    try:
        yield
    finally:
        broadcaster.stop_event.set()
        broadcaster.join()


def wait_for_new_segment(node, session):
    """Return the number of a source segment that begins after this call."""
    url = get_live_url(node, f"{session}/source/playlist.m3u8")
    wait_until(lambda: get_error_code(url) is None, "a playlist")
    sequence = get_listed_range(fetch_answer(url).body).stop + 1
    wait_until(lambda: sequence in get_listed_range(fetch_answer(url).body), "a new segment")
    return sequence


def wait_for_code(nodes, path, expected_code):
    for node in nodes:
        wait_until(
            lambda: get_error_code(get_live_url(node, path)) == expected_code,
            f"code={expected_code} at {node['id']}",
        )


def list_processes(cluster, *roles):
    return [process for process in cluster.processes if process["role"] in roles]


@contextlib.contextmanager
def kill_processes(cluster, processes):
    with contextlib.ExitStack() as stack:
        for process in processes:
            stack.enter_context(cluster.inject_fault("kill", [process]))
        yield


@contextlib.contextmanager
def cut_from_controllers(cluster, node):
    hosts = "{ %s }" % ", ".join(entry["host"] for entry in list_processes(cluster, "controller"))
    commands = [
        "add table ip control",
        "add chain ip control arrival { type filter hook prerouting priority 0; }",
        f"add rule ip control arrival ip saddr {hosts} ip daddr {node['host']} drop",
    ]
    subprocess.run(["nft", "; ".join(commands)], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip control"], check=True)


def revoke_many_viewers(cluster, tmp_path):
    path = tmp_path / "viewers.txt"
    path.write_text("".join(f"viewer{index}\n" for index in range(PAGED_VIEWER_COUNT)))
    return cluster.run_json_command("channel", "revoke", "final", "--from", path)


def test_only_a_session_gets_playlists_segments_parts_and_steering(cluster, key):
    rsa_key = SigningKey(cluster, "Rsa-2.a", "RS256")
    keys = cluster.run_json_command("playback-key", "list")["keys"]
    assert [entry["id"] for entry in keys] == ["Rsa-2.a", "main"]
    with publish_frames(cluster, create_signed_channel(cluster, "--low-latency")):
        session = open_session(cluster.nodes[0], rsa_key)
        sequence = wait_for_new_segment(cluster.nodes[0], session)
        token = key.sign_token(viewer_id="ann")
        join = fetch_answer(get_live_url(cluster.nodes[0], f"final/index.m3u8?token={token}"))
        urls = re.findall(r'http://[^"\n]+', join.body.decode())
        assert len({url.split("/")[2] for url in urls}) == 2  # The node and its backup.
        steering = json.loads(fetch_answer(urls[0]).body)
        assert [get_error_code(url) for url in [*urls, steering["RELOAD-URI"]]] == [None] * (
            len(urls) + 1
        )
        forged = session[:-1] + ("1" if session.endswith("0") else "0")
        paths = ["index.m3u8", "index.m3u8?relative=1", urls[0].rsplit("/", 1)[1]]
        paths += [f"source/playlist.m3u8{query}" for query in ("", "?rewind=1", "?_HLS_msn=0")]
        paths += [f"source/{sequence}.seg", f"source/{sequence}.0.seg"]
        for node in cluster.nodes:
            for path in paths:
                response = fetch_answer(get_live_url(node, f"{session}/{path}"))
                assert response.status == 200, path
                assert re.match("private|no-store", response.headers["Cache-Control"]), path
                # The response is now in the node's caches.
                assert get_error_code(get_live_url(node, f"final/{path}")) == "token_required"
                assert get_error_code(get_live_url(node, f"{forged}/{path}")) == "invalid_session"
        cluster.run_command("watch", "final", "--segments", 1, "--token", token)
        assert "token_required" in cluster.run_command("watch", "final", expected_status=1)
    secrets = (token.rsplit(".", 1)[1], session[-32:])
    cluster.check_keys_are_secret(*secrets)
    assert not any(secret in cluster.fetch_metrics(cluster.nodes[0]) for secret in secrets)


def test_data_directory_of_a_signed_channel_has_a_format_that_release_0_4_0_refuses(cluster):
    def wait_for_version(expected):
        for node in cluster.nodes:
            path = Path(node["data_directory"]) / "directory"
            wait_until(lambda: path.exists() and path.read_bytes()[8] == expected, f"{path}")

    create_signed_channel(cluster)
    wait_for_version(2)
    cluster.run_command("channel", "delete", "final")
    wait_for_version(1)


def test_session_outlasts_its_token_the_controllers_and_a_restart(cluster, key):
    with publish_frames(cluster, create_signed_channel(cluster)):
        node = cluster.nodes[0]
        wait_for_new_segment(node, open_session(node, key))
        expiry_time = int(time.time()) + 6
        session = open_session(node, key, exp=expiry_time)
        with kill_processes(cluster, list_processes(cluster, "controller")):
            with cluster.inject_fault("kill", [node]):
                pass
            join_path = f"final/index.m3u8?token={key.sign_token(exp=expiry_time)}"
            wait_for_code([node], join_path, "token_expired")
            sequence = wait_for_new_segment(node, session)
            wait_for_code(cluster.nodes, f"{session}/source/{sequence}.seg", None)
            open_session(node, key)


@pytest.mark.parametrize("change", ["revocation", "key_deletion"])
def test_node_without_a_controller_serves_no_segment_after_a_change(cluster, key, change, tmp_path):
    other_key = SigningKey(cluster, "other")
    channel = create_signed_channel(cluster)
    (node,) = [node for node in cluster.nodes if node not in cluster.get_replicas(channel)]
    with publish_frames(cluster, channel):
        kept, ended = open_session(node, key), open_session(node, other_key, viewer_id="viewer7")
        wait_for_new_segment(node, ended)
        with cut_from_controllers(cluster, node):
            if change == "revocation":
                count = revoke_many_viewers(cluster, tmp_path)["revocation_count"]
                assert count == PAGED_VIEWER_COUNT
            else:
                cluster.run_command("playback-key", "delete", "other")
            code = "viewer_revoked" if change == "revocation" else "key_deleted"
            sequence = wait_for_new_segment(cluster.get_replicas(channel)[0], kept)
            assert get_error_code(get_live_url(node, f"{ended}/source/{sequence}.seg")) == code
            assert get_error_code(get_live_url(node, f"{ended}/source/0.seg")) == code
            assert get_error_code(get_live_url(node, f"{kept}/source/{sequence}.seg")) is None


def test_public_channel_becomes_signed_and_suspended_at_a_node_without_a_controller(cluster, key):
    channel = cluster.create_channel("final")
    replica = cluster.get_replicas(channel)[0]
    (node,) = [node for node in cluster.nodes if node not in cluster.get_replicas(channel)]
    steering = f"steering.json?listed={node['id']}.{replica['id']}"
    with publish_frames(cluster, channel):
        wait_for_new_segment(node, "final")
        wait_for_code([node], f"final/{steering}", None)
        with cut_from_controllers(cluster, node):
            cluster.run_command("channel", "update", "final", "--playback", "signed")
            wait_for_code([replica], "final/index.m3u8", "token_required")
            session = open_session(replica, key)
            sequence = wait_for_new_segment(replica, session)
            paths = (f"source/{sequence}.seg", "source/0.seg", "index.m3u8", steering)
            for path in paths:
                assert get_error_code(get_live_url(node, f"final/{path}")) == "token_required"
                assert get_error_code(get_live_url(node, f"{session}/{path}")) is None
            for settings, expected_code in [
                (("--suspended", "true"), "channel_suspended"),
                (("--playback", "public"), "channel_suspended"),
                (("--suspended", "false"), None),
            ]:
                cluster.run_command("channel", "update", "final", *settings)
                for path in paths:
                    for prefix in ("final", session):
                        wait_for_code(cluster.nodes, f"{prefix}/{path}", expected_code)


def test_neither_a_rebuilt_etcd_nor_a_backup_revives_a_viewer_or_a_key(cluster, key, tmp_path):
    other_key = SigningKey(cluster, "other")
    create_signed_channel(cluster)
    old_backup, new_backup = tmp_path / "old.json", tmp_path / "new.json"
    cluster.run_command("cluster", "backup", "--out", old_backup)
    revoke_many_viewers(cluster, tmp_path)
    cluster.run_command("playback-key", "delete", "other")

    def check_policy():
        for signer, viewer_id, expected_code in [
            (other_key, "ann", "unknown_key"),
            (key, "viewer7", "viewer_revoked"),
            (key, f"viewer{PAGED_VIEWER_COUNT - 1}", "viewer_revoked"),
            (key, "ann", None),
        ]:
            path = f"final/index.m3u8?token={signer.sign_token(viewer_id=viewer_id)}"
            wait_for_code(cluster.nodes, path, expected_code)

    members = list_processes(cluster, "etcd")
    with kill_processes(cluster, members + list_processes(cluster, "controller")):
        for member in members:
            shutil.rmtree(member["data_directory"])
    cluster.run_command("cluster", "restore", "--from", old_backup)
    result = cluster.run_json_command("channel", "revoke", "final", "viewer7", "bob")
    assert result["revocation_count"] == PAGED_VIEWER_COUNT + 1
    check_policy()

    cluster.run_command("cluster", "backup", "--out", new_backup)
    cluster.stop()
    for process in cluster.processes:
        shutil.rmtree(process["data_directory"])
    cluster.start(cabinet_sizes=CABINET_SIZES)
    for backup in (new_backup, old_backup):
        cluster.run_command("cluster", "restore", "--from", backup)
    cluster.run_command("channel", "recover", "final")
    check_policy()


def test_nginx_checks_each_viewer_and_fetches_a_segment_once(cluster, key, tmp_path):
    node, backup = cluster.nodes[:2]
    start_proxy(cluster.vmesh, tmp_path, node, backup)
    with publish_frames(cluster, create_signed_channel(cluster)):
        sequence = wait_for_new_segment(node, open_session(node, key))
        tokens = [key.sign_token(viewer_id=name) for name in ("ann", "bob")]
        playlist_urls = [
            list_urls(f"{PROXY_URL}/live/final/index.m3u8?token={token}")[0] for token in tokens
        ]
        assert all(url.startswith(f"{PROXY_URL}/live/final/_") for url in playlist_urls)
        assert all(list_urls(url) for url in playlist_urls)
        sessions = [url.split("/")[-3] for url in playlist_urls]
        ann_url, bob_url = [
            f"{PROXY_URL}/live/final/{session}/source/{sequence}.seg" for session in sessions
        ]
        first, second = fetch_answer(ann_url), fetch_answer(bob_url)
        assert (first.headers["X-Cache"], second.headers["X-Cache"]) == ("MISS", "HIT")
        assert first.body == second.body and second.headers["Cache-Control"].startswith("private")
        assert get_error_code(ann_url.replace(sessions[0] + "/", "")) == "token_required"
        assert get_error_code(ann_url.replace(sessions[0], "_0")) == "invalid_session"
        assert get_error_code(ann_url.replace(f"{sequence}.seg", "999.seg")) == "unknown_segment"
        cluster.run_command("channel", "revoke", "final", "bob")
        wait_until(lambda: get_error_code(bob_url) == "viewer_revoked", "a refusal")
        assert fetch_url(ann_url).headers["X-Cache"] == "HIT"
    log = "".join(path.read_text() for path in tmp_path.glob("vmesh*.log"))
    assert "/live/final/_/source/" in log and not any(text in log for text in tokens + sessions)


@pytest.fixture
def video_key(cluster, key, clip_path, start_ffmpeg):
    """The key of a signed H.264 channel that is on air."""
    generate_clip(clip_path, 150, size="256x144", fps=10, gop=20)
    channel = create_video_channel(cluster, options=("--playback", "signed"))
    start_ffmpeg("rtmp", cluster.nodes[0], channel)
    return key


def test_ffmpeg_plays_with_a_token(cluster, video_key):
    url = get_live_url(cluster.nodes[1], f"final/index.m3u8?token={video_key.sign_token()}")
    wait_until(lambda: get_error_code(url) is None and list_urls(list_urls(url)[0]), "a segment")
    command = ["ffmpeg", "-nostdin", "-v", "error", "-i", url, "-map", "0:v:0", "-frames", "30"]
    output = subprocess.run(
        [*command, "-f", "framecrc", "-"], capture_output=True, check=True,
        timeout=LIVENESS_TIMEOUT_S,
    ).stdout
    assert sum(line.startswith(b"0,") for line in output.splitlines()) == 30


def test_players_play_with_a_token_and_the_page_explains_a_refusal(browser, cluster, video_key):
    node, token = cluster.nodes[1], video_key.sign_token(viewer_id="ann")
    url = get_live_url(node, f"final/index.m3u8?token={token}")
    wait_until(lambda: not get_error_code(url) and len(list_urls(list_urls(url)[0])) > 3, "media")

    def wait_for_playback():
        wait_until(lambda: evaluate_video(browser, "video.played.length"), "playback")

    for name in ("hls.js", "shaka", "video.js"):
        with open_stock_player(browser, cluster.vmesh, name, url):
            wait_for_playback()

    page_url = f"http://{node['host']}:{node['http_port']}/play/final"
    browser.driver.get(page_url)
    browser.wait_for_text("#status", "needs a token")
    browser.driver.get(f"{page_url}?token={token}")
    wait_for_playback()
    poster_url = wait_until(
        lambda: next((url for url in list_requested_urls(browser) if url.endswith(".jpg")), None),
        "a request for the poster",
    )
    assert fetch_answer(poster_url).headers["Content-Type"] == "image/jpeg"
    browser.find_element("#rewind").click()  # It joins again, with the session.
    wait_until(
        lambda: any(re.search(r"/final/_\w+/index.m3u8\?.*rewind=1", entry)
                    for entry in list_requested_urls(browser)),
        "a join with the session",
    )
    wait_for_playback()
    cluster.run_command("channel", "revoke", "final", "ann")
    browser.wait_for_text("#status", "Not authorized")
    assert browser.list_script_errors() == []
