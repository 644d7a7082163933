import json

import pytest

from support.video import create_video_channel, generate_clip
from support.viewer import fetch_url
from support.waiting import wait_until


@pytest.fixture
def dashboard_url(vmesh, cluster):
    command = vmesh.start_command("dashboard", "--json", "--dir", cluster.directory)
    yield json.loads(command.stdout.readline())["url"]
    command.terminate()
    vmesh.wait_for_command(command)


def test_dashboard_gives_cluster_data_only_to_requests_with_its_token(cluster, dashboard_url):
    origin, token = dashboard_url.split("/#")
    cluster.create_channel("final")
    for path in ("snapshot", "channels/final"):
        for query in ("", "?token=", f"?token={token[:-1]}"):
            assert fetch_url(f"{origin}/api/{path}{query}").status == 403

    def has_idle_channel():
        snapshot = json.loads(fetch_url(f"{origin}/api/snapshot?token={token}").body)
        renditions = [entry["renditions"] for entry in snapshot.get("channels", [])]
        return [entry["state"] for entry in sum(renditions, [])] == ["off_air"] * 3

    wait_until(has_idle_channel, "three primaries in the snapshot")
    wait_until(
        lambda: b'"replicas"' in fetch_url(f"{origin}/api/channels/final?token={token}").body,
        "the details of the channel",
    )


def test_dashboard_shows_priority_input_and_suspension(
    browser, cluster, dashboard_url, clip_path, start_ffmpeg
):
    channel = create_video_channel(cluster, options=("--priority", "high"))
    generate_clip(clip_path, 4)
    options = ("-readrate", "0.5", "-stream_loop", "-1")
    start_ffmpeg("rtmp", cluster.nodes[0], channel, input_options=options)
    browser.driver.get(dashboard_url)
    browser.wait_for_text("#channels tr", "high\t320×180, 30 fps, ")
    browser.wait_for_text("#channels .badge", "s late")
    browser.find_element("#channels button").click()
    browser.wait_for_text("#detail tr", "high\talways\tpublic\t320×180, 30 fps, ")
    script = "return document.querySelector('#thumbnail img')?.naturalWidth"
    wait_until(lambda: browser.driver.execute_script(script) == 320, "a thumbnail")
    browser.find_element("#close").click()
    cluster.run_command("channel", "update", "final", "--priority", "low", "--suspended")
    browser.wait_for_text("#channels tr", "final\tsuspended")
    browser.wait_for_text("#channels tr", "\tlow\t")
    assert browser.list_script_errors() == []


def get_source_primary(cluster):
    """Unlike the other renditions, the source is neither shed nor moved for lack of CPU."""
    return cluster.show_channel("final")["renditions"]["source"]["primary"]


def test_dashboard_shows_cabinet_loss_and_failover(browser, cluster, stream, dashboard_url):
    stream.start_broadcaster()
    cluster.create_channel("idle")
    browser.driver.get(dashboard_url)
    browser.wait_for_text("#channels tr", "final\tlive")
    browser.wait_for_text("#channels tr", "idle\toff air")
    primary = cluster.get_process(get_source_primary(cluster))
    browser.find_element("#filter").send_keys("fin")
    browser.wait_for_text("#channels .primary", f"source {primary['id']}")
    assert browser.get_texts("#channels button") == ["final"]

    with cluster.inject_fault("partition", cluster.get_cabinet(primary["id"])):
        browser.wait_for_text(".cabinet.error", primary["cabinet"])
        browser.wait_for_text("#failovers li", "final / source")
        successor = get_source_primary(cluster)
        browser.wait_for_text("#failovers li", f"{primary['id']} → {successor}")
        browser.wait_for_text("#channels .primary", f"source {successor}")
        (live_edge,) = browser.get_texts("#channels td:nth-child(3)")
        wait_until(
            lambda: browser.get_texts("#channels td:nth-child(3)") != [live_edge], "a new segment"
        )
        browser.find_element("#channels button").click()
        browser.wait_for_text("#detail tr", f"source\tlive\t{successor}")
        browser.wait_for_text("#detail tr", f"{primary['id']} → {successor}\tlease expired")
        browser.wait_for_text("#detail tr", "\tingest\t1\t– → ")
    assert browser.list_script_errors() == []


def test_dashboard_names_failed_etcd_members_and_counts_every_replica(
    browser, cluster, stream, dashboard_url
):
    stream.start_broadcaster()
    browser.driver.get(dashboard_url)
    browser.wait_for_text("#channels tr", "final\tlive")
    with cluster.inject_fault("kill", [cluster.get_process("c1-etcd")]):
        browser.wait_for_text("#status", "Down: c1-etcd")
        with cluster.inject_fault("pause", [cluster.get_process("c2-etcd")]):
            browser.wait_for_text("#status", "etcd is unavailable")
            browser.wait_for_text("#status", "c2-etcd")
            browser.wait_for_text("#channels tr", "final\tlive\t")
    assert browser.list_script_errors() == []


@pytest.mark.parametrize("protocol, options, cause", [
    ("rtmp", "-c:v libx264 -g 900 -sc_threshold 0 -vf setpts=4*PTS -an", "gop too long"),
    ("rtmp", "-c:a libmp3lame", "unsupported codec"),
    ("srt", "-c:a libmp3lame", "unsupported codec"),
])
def test_dashboard_gives_the_cause_of_a_refusal(
    browser, cluster, clip_path, start_ffmpeg, dashboard_url, protocol, options, cause
):
    generate_clip(clip_path, 8)
    start_ffmpeg(protocol, cluster.nodes[0], create_video_channel(cluster), *options.split())
    browser.driver.get(dashboard_url)
    browser.wait_for_text("#channels tr", f"refused ({cause})")
    browser.find_element("#channels button").click()
    browser.wait_for_text("#detail p", "Last refusal")
    assert f"refused ({cause.replace(' ', '_')})" in cluster.run_command("channel", "show", "final")
