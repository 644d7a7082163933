"""What a service's backend does: it updates, suspends, lists and monitors channels."""

import json
import re
import subprocess
import time
from datetime import datetime
from pathlib import Path

import jsonschema
import pytest

from support.api import Api, issue_backend_credentials
from support.ingest import GOP_FRAMES, Broadcaster
from support.video import create_video_channel, generate_clip, run_program
from support.viewer import fetch_definitive
from support.waiting import wait_until

OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
GUIDE = Path(__file__).parents[2] / "docs/integration.md"
GENERATE_KEY = ("openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256")
FINAL = "/v1/channels/final"
SECOND_GENERATION = 1_000_000_000


@pytest.fixture
def api(cluster):
    return Api(cluster, issue_backend_credentials(cluster))


def list_names(api, query):
    return [entry["channel"] for entry in api.call("GET", f"/v1/channels?{query}")["channels"]]


def test_every_route_follows_the_description_and_a_backend_reaches_only_its_own(cluster, api):
    jsonschema.validate(api.description, json.loads(OPENAPI_SCHEMA.read_text()))
    admin = Api(cluster)
    for method, pattern, operation in api.list_operations():
        path = re.sub(r"{\w+}", "missing", pattern)
        if operation["tags"] == ["admin"]:
            assert api.call(method, path, expected_status=403)["code"] == "forbidden"
        else:
            response = api.fetch(method, path)
            assert response.status not in (None, 401, 403, 405), path
            assert json.loads(response.body).get("code") != "not_found", path
        if method == "GET" and path == pattern:
            admin.call(method, path)
    response = cluster.fetch_admin(cluster.nodes[0], "/v1/node", credentials="backend-credentials")
    assert response.status == 403

    request = dict(channel="final", codec="h264", priority="high", transcoding="on_demand")
    assert "srt_passphrase" in api.call("POST", "/v1/channels", request)
    api.call("POST", "/v1/channels", request, expected_status=409)
    state = Api(cluster, "backend-credentials", "c4-controller").call("GET", FINAL)
    assert (state["state"], state["priority"], state["input"]) == ("off_air", "high", None)
    assert state["etag"] == cluster.show_channel("final")["etag"]
    api.call("POST", f"{FINAL}/rotate-key", {})
    api.call("POST", f"{FINAL}/end")
    condition = {"If-Match": state["etag"]}
    assert api.call("PATCH", FINAL, {"priority": "low"}, headers=condition)["priority"] == "low"
    api.call("PATCH", FINAL, {"priority": "high"}, expected_status=412, headers=condition)
    public_key = run_program("openssl", "pkey", "-pubout", data=run_program(*GENERATE_KEY))
    api.call("POST", "/v1/playback-keys", {"id": "key1", "public_key_pem": public_key.decode()})
    assert [key["id"] for key in api.call("GET", "/v1/playback-keys")["keys"]] == ["key1"]
    api.call("PATCH", FINAL, {"playback": "signed"})
    api.call("POST", f"{FINAL}/revocations", {"viewer_id": "viewer1"})
    api.call("DELETE", "/v1/playback-keys/key1")
    admin.call("POST", "/v1/restore", admin.call("GET", "/v1/backup"))
    admin.call("POST", "/v1/lifecycle", {"nodes": ["c1-n1"], "lifecycle": "active"})
    admin.call("POST", "/v1/finalize-upgrade")
    api.call("DELETE", FINAL)
    api.call("GET", FINAL, expected_status=404)


def test_bad_input_names_its_cause_and_changes_nothing(cluster, api):
    create_video_channel(cluster)
    etag = api.call("GET", FINAL)["etag"]
    for body, cause in [
        ('{"priority": 1}', "priority=1"),
        ('{"priority": "<b>\\u0000"}', r'priority="<b>\u0000"'),
        ('{"suspended": "true"}', "expected true or false"),
        ('{"transcode_min_viewers": 0}', "transcode_min_viewers=0"),
        ('{"transcode_min_viewers": 1e99}', "transcode_min_viewers="),
        ('{"record": "yes"}', "expected true or false"),
        ('{"codec": "synthetic"}', 'unknown field "codec"'),
        ('{"priority": "low", "ladder": [{"name": "big", "bitrate_bps": 5000}]}', "HEIGHTp"),
        ('{"ladder": ' + "[" * 5000 + "]" * 5000 + "}", "nested"),
        ('{"priority": "' + "x" * 20000 + '"}', "expected at most 16384"),
        ("[]", "expected an object"),
        ("{", "not valid JSON"),
    ]:
        response = api.fetch("PATCH", FINAL, body)
        assert response.status == 400 and cause in json.loads(response.body)["message"], body[:80]
    for query in ("cursor=%00", "state=on", "limit=-1", "prefix=A"):
        error = api.call("GET", f"/v1/channels?{query}", expected_status=400)
        assert error["message"].startswith(query.split("=")[0])
    api.call("PATCH", "/v1/channels/other", {}, expected_status=404)
    assert api.call("GET", FINAL)["etag"] == etag


def publish_segments(cluster, channel, segment_count):
    Broadcaster(channel, cluster.nodes, frame_count=segment_count * GOP_FRAMES).start().finish()


def list_variants(node):
    body = fetch_definitive(node, "final/index.m3u8?relative=1").body.decode()
    return set(re.findall(r"([\w.]+)/playlist\.m3u8", body))


def test_new_ladder_waits_for_the_broadcast_and_keeps_key_and_segments(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    options = ("--ladder", "540p:200000:100", "--low-latency")
    result = cluster.run_json_command("channel", "update", "final", *options)
    assert result["pending"] == ["ladder", "low_latency"]
    broadcaster.finish()
    stream.verify()
    stream.stop()
    before = cluster.show_channel("final")
    assert "720p" in before["renditions"]

    cluster.run_command("channel", "end", "final")
    wait_until(lambda: not cluster.show_channel("final")["pending"], "the new ladder")
    publish_segments(cluster, stream.channel, 1)
    after = cluster.show_channel("final")
    assert after["renditions"]["source"]["epoch"] > before["renditions"]["source"]["epoch"]
    names = {f"{name}.{SECOND_GENERATION + 1}" for name in ("source", "540p")}
    for node in cluster.nodes:
        wait_until(lambda: list_variants(node) == names, "the new names in a join")
        path = f"final/540p.{SECOND_GENERATION + 1}/playlist.m3u8?_HLS_msn={SECOND_GENERATION}"
        assert b"#EXT-X-PART" in fetch_definitive(node, path).body
        for record in stream.records.values():
            playlist = fetch_definitive(node, f"{record.path}/playlist.m3u8").body
            assert playlist.endswith(b"#EXT-X-ENDLIST\n") and b"#EXT-X-PART" not in playlist
            for sequence, response in record.segments.items():
                assert fetch_definitive(node, f"{record.path}/{sequence}.seg").body == response.body


def test_ladders_of_an_off_air_channel_apply_at_once_and_survive_a_restart(cluster, api):
    channel, path = cluster.create_channel("final"), "final/720p/0.seg"
    publish_segments(cluster, channel, 1)
    wait_until(lambda: fetch_definitive(cluster.nodes[0], path).status == 200, path)
    body = fetch_definitive(cluster.nodes[0], path).body
    for count in (8, 1, 4, 2, 5, 3, 7, 6):  # Unused generations leave no archive.
        ladder = [dict(name=f"r{index}", bitrate_bps=10_000) for index in range(count)]
        api.call("PATCH", FINAL, {"ladder": ladder})
        wait_until(lambda: len(api.call("GET", FINAL)["renditions"]) == count + 1, "the ladder")
    cluster.stop()
    cluster.run_command("cluster", "up")
    publish_segments(cluster, channel, 1)
    assert fetch_definitive(cluster.nodes[1], path).body == body


def test_suspension_disconnects_and_refuses_a_publisher_until_it_ends(cluster, api):
    channel = cluster.create_channel("final")
    cluster.create_channel("idle")
    broadcaster = Broadcaster(channel, cluster.nodes).start()
    broadcaster.wait_for_acknowledgements(1)
    wait_until(lambda: list_names(api, "state=live") == ["final"], "a live channel in the list")
    cluster.run_command("channel", "update", "final", "--suspended", "true")
    broadcaster.join()
    assert broadcaster.error["code"] == "channel_suspended"
    assert api.call("GET", FINAL)["state"] == "suspended"
    assert list_names(api, "state=suspended") == ["final"] and not list_names(api, "state=live")
    for node in cluster.nodes:
        wait_until(lambda: fetch_definitive(node, "final/index.m3u8").status == 403, "a refusal")
        refused = Broadcaster(channel, [node]).start()
        refused.join()
        assert (refused.error["code"], refused.acknowledged_count) == ("channel_suspended", 0)
    end = wait_until(lambda: api.call("GET", FINAL)["last_end"], "the end of the session")
    assert end["cause"] == "suspended"

    cluster.run_command("channel", "update", "final", "--suspended", "false")
    publish_segments(cluster, channel, 1)
    wait_until(lambda: list_names(api, "state=off_air") == ["final", "idle"], "an off-air channel")


@pytest.mark.parametrize("protocol", ["rtmp", "srt"])
def test_slow_input_is_reported_and_then_suspended(cluster, api, clip_path, start_ffmpeg, protocol):
    channel = create_video_channel(cluster)
    generate_clip(clip_path, 4, gop=30)
    start_time = time.time()
    options = ("-readrate", "0.5", "-stream_loop", "-1")
    encoder = start_ffmpeg(protocol, cluster.nodes[0], channel, input_options=options)

    def find_lagging_state():
        state = api.call("GET", FINAL)
        return "input_lagging" in [problem["code"] for problem in state["problems"]] and state

    measured = wait_until(find_lagging_state, "the problem input_lagging")["input"]
    assert (measured["width"], measured["height"], measured["fps"]) == (320, 180, 30)
    assert measured["lag_s"] >= 3 and measured["bitrate_bps"] > 10_000
    assert start_time - 1 <= datetime.fromisoformat(measured["started_at"]).timestamp()
    wait_until(lambda: round(api.call("GET", FINAL)["input"]["gop_s"] or 0, 1) == 1, "the GOP")
    controllers = [process for process in cluster.processes if process["role"] == "controller"]
    wait_until(
        lambda: any(
            re.search(r'^vmesh_channel_input_height{.*channel="final".*} 180$', text, re.MULTILINE)
            for text in map(cluster.fetch_metrics, controllers)
        ),
        "the input's metrics",
    )

    api.call("PATCH", FINAL, {"suspended": True})
    assert encoder.wait(60) != 0
    assert start_ffmpeg(protocol, cluster.nodes[1], channel).wait(60) != 0
    wait_until(
        lambda: (api.call("GET", FINAL)["last_refusal"] or {}).get("code") == "channel_suspended",
        "the refusal",
    )


def test_commands_of_the_integration_guide_work(vmesh, unstarted_cluster, tmp_path):
    cluster = unstarted_cluster.start("--controller-option", "allow_private_webhooks=true")
    generate_clip(tmp_path / "clip.mp4", 4)
    script = "".join(re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL))
    script = script.replace("/tmp/mesh", str(cluster.directory))
    environment = {**vmesh.environment, "PATH": f"{vmesh.path.parent}:/usr/bin:/bin"}
    with open(tmp_path / "output", "w+") as output:
        command = ["timeout", "240", "bash", "-euo", "pipefail", "-c", script]
        options = dict(cwd=tmp_path, env=environment, stdout=output, stderr=output)
        status = subprocess.run(command, **options).returncode
    text = (tmp_path / "output").read_text()
    assert status == 0, text
    for expected in ('"width": 320', '"next_cursor": null', '"state": "suspended"'):
        assert expected in text
    assert re.findall(r"webhook: (\w+\.ended)", text) == ["session.ended", "broadcast.ended"]
    state = cluster.show_channel("final")
    assert (state["priority"], state["suspended"]) == ("high", False)
    assert set(cluster.get_process_states().values()) == {"running"}
