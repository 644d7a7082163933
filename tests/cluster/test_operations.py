"""Drains, restarts, added and removed cabinets, and metrics."""

import json
import os
import re
import signal
from pathlib import Path

from support.viewer import fetch_definitive, fetch_public_route, fetch_url
from support.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]

FIXED_LABELS = {"event", "cause", "le", "kind", "thread", "action", "trigger", "result"}


def test_drained_and_terminated_nodes_hand_over_their_work(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    name = stream.channel.name
    holders = {cluster.get_role_holder(stream.channel, role) for role in ("primary", "ingest")}
    cluster.run_command("node", "drain", *holders)

    def have_others_taken_over():
        state = cluster.show_channel(name)
        owners = {state["ingest"], *(item["primary"] for item in state["renditions"].values())}
        return not owners & {None, *holders}

    wait_until(have_others_taken_over, f"no role at {holders}")
    stream.wait_for_progress()
    for node in map(cluster.get_process, holders):
        assert json.loads(fetch_public_route(node, "/readyz").body)["code"] == "draining"
        join = fetch_definitive(node, f"{name}/index.m3u8").body.decode()
        assert "720p" in join and f"//{node['host']}:" not in join
        url = f"http://{node['host']}:{node['http_port']}/live/{name}/720p/playlist.m3u8"
        wait_until(lambda: fetch_url(url, redirect_limit=0).status == 307, "a redirect")
    cluster.run_command("node", "undrain", *holders)

    node = cluster.get_process(cluster.get_role_holder(stream.channel, "primary"))
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: cluster.get_process_states()[node["id"]] == "stopped", "the exit")
    assert cluster.read_events(node["id"], "drain_started")
    cluster.start()
    for node in cluster.nodes:
        wait_until(lambda: fetch_public_route(node, "/readyz").status == 200, f"{node['id']} ready")
    broadcaster.finish()
    stream.verify()


def test_cabinet_is_added_and_another_removed_without_loss(unstarted_cluster, create_stream):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    stream = create_stream("final")
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress(segment_count=2)
    error = cluster.run_command("node", "remove", "--cabinet", "c1", expected_status=1)
    assert "insufficient_cabinets" in error
    assert cluster.run_json_command("cluster", "add")["added"] == ["c4-controller", "c4-n1"]
    expected = cluster.read_segment_files(cluster.get_process("c1-n1"))

    cluster.run_command("node", "drain", "--cabinet", "c1")
    stream.exclude_node("c1-n1")
    cluster.run_command("node", "remove", "--cabinet", "c1")
    assert {process["cabinet"] for process in cluster.processes} == {"c2", "c3", "c4"}
    assert expected.items() <= cluster.read_segment_files(cluster.get_process("c4-n1")).items()
    stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()
    assert cluster.run_json_command("cluster", "up")["cabinet_count"] == 3


def test_status_names_the_lost_etcd_members_without_a_quorum(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")

    def list_etcd_health():
        processes = cluster.run_json_command("cluster", "status")["processes"]
        return [process["health"] for process in processes if process["role"] == "etcd"]

    wait_until(lambda: sorted(list_etcd_health()) == ["leader", "up", "up"], "three members")
    for process_id in ("c1-etcd", "c2-etcd"):
        cluster.run_command("fault", "kill", "--node", process_id)
    wait_until(lambda: list_etcd_health() == ["down", "down", "up"], "only c3-etcd up")


def test_every_metric_of_the_alert_rules_and_the_manual_exists(cluster, stream):
    exported = set()

    def has_metric(name):
        for process in cluster.processes:
            text = cluster.fetch_metrics(process) if process["role"] != "etcd" else ""
            exported.update(re.findall(r"^vmesh_\w+", text, re.MULTILINE))
            exported.update(re.findall(r'\w+="\w+"', text))
            fixed_series = re.sub(r"^vmesh_(link|channel|webhook)_.*", "", text, flags=re.MULTILINE)
            assert set(re.findall(r'(\w+)="', fixed_series)) <= FIXED_LABELS
        return name in exported

    broadcaster = stream.start_broadcaster()
    wait_until(lambda: has_metric("vmesh_channel_viewers"), "the series of a live channel")
    wait_until(lambda: has_metric("vmesh_channel_input_bitrate_bps"), "the series of its input")
    broadcaster.finish()
    wait_until(lambda: has_metric("vmesh_channel_end_time_seconds"), "the series of an end")
    cluster.run_command("webhook", "create", "https://receiver.invalid/events")
    wait_until(lambda: has_metric("vmesh_webhook_up"), "the series of a webhook")
    rules = (REPOSITORY / "deploy/alerts.yml").read_text()
    expressions = "\n".join(re.findall(r"expr: (.*)", rules))
    assert set(re.findall(r'vmesh_\w+|(?:event|cause)="\w+"', expressions)) - exported == set()

    families = {re.sub(r"_(bucket|sum|count)$", "", name) for name in exported if "=" not in name}
    manual = (REPOSITORY / "docs/observability.md").read_text()
    assert set(re.findall(r"`(vmesh_\w+)", manual)) - families == set()
    runbook = (REPOSITORY / "docs/runbook.md").read_text()
    assert [name for name in re.findall(r"alert: (\w+)", rules) if name not in runbook] == []
