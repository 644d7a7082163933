"""The two cores of a node: their ports, priorities and metrics, and what must reach both."""

import contextlib
import functools
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from support.viewer import fetch_definitive, fetch_public_route, fetch_url, get_live_url
from support.waiting import wait_until

DAY_S = 86400


def read_metric(cluster, process, name):
    pattern = rf"^{re.escape(name)} (\S+)"
    return float(re.search(pattern, cluster.fetch_metrics(process), re.MULTILINE)[1])


@contextlib.contextmanager
def drop_delivery_packets(hosts="0.0.0.0/0"):
    commands = [
        "add table ip delivery",
        "add chain ip delivery arrival { type filter hook prerouting priority 0; }",
        f"add rule ip delivery arrival ip daddr {hosts} udp dport 7200 drop",
    ]
    subprocess.run(["nft", "; ".join(commands)], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip delivery"], check=True)


def test_broadcast_needs_no_delivery_port_and_viewers_catch_up(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    node = cluster.nodes[0]
    fetch_readiness = functools.partial(fetch_public_route, node, "/readyz")
    with drop_delivery_packets():
        assert fetch_url(get_live_url(node, "final/720p/playlist.m3u8")).status in (503, None)
        broadcaster.wait_for_acknowledgements(20)
        wait_until(lambda: b"delivery_port=7200" in fetch_readiness().body, "a readiness error")
    wait_until(lambda: fetch_readiness().status == 200, "readiness")
    stream.wait_for_progress()
    assert read_metric(cluster, node, "vmesh_subscribed_renditions") >= 1
    broadcaster.finish()
    stream.verify()

    assert read_metric(cluster, node, 'vmesh_thread_cpu_seconds_total{thread="log"}') > 0
    assert read_metric(cluster, node, 'vmesh_thread_cpu_seconds_total{thread="delivery"}') >= 0
    nice_values = {
        (task / "comm").read_text().strip(): os.getpriority(os.PRIO_PROCESS, int(task.name))
        for task in Path(f"/proc/{node['pid']}/task").iterdir()
    }
    expected_nice = min(os.getpriority(os.PRIO_PROCESS, node["pid"]) + 8, 19)
    assert nice_values["vmesh-delivery"] == nice_values["vmesh-http"] == expected_nice


def test_joins_name_no_node_whose_delivery_port_is_blocked(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1,1")
    cluster.create_channel("final")

    def list_offered_nodes(entry):
        body = fetch_url(get_live_url(entry, "final/index.m3u8")).body or b""
        return set(re.findall(r'PATHWAY-ID="([^"]+)"', body.decode()))

    blocked_id = min(wait_until(lambda: list_offered_nodes(cluster.nodes[0]), "a join"))
    blocked = cluster.get_process(blocked_id)
    entries = [node for node in cluster.nodes if node["id"] != blocked_id]

    def is_avoided():
        list_offered_nodes(blocked)  # A node notices the silence once it has sent a message.
        offers = [list_offered_nodes(entry) for entry in entries]
        return all(len(offer) == 2 and blocked_id not in offer for offer in offers)

    def has_event(name):
        controllers = [process for process in cluster.processes if process["role"] == "controller"]
        return any(cluster.read_events(controller["id"], name) for controller in controllers)

    with drop_delivery_packets(blocked["host"]):
        wait_until(lambda: is_avoided() and has_event("node_delivery_down"), "other nodes")
    wait_until(lambda: has_event("node_delivery_up"), "the end of the silence")
    wait_until(lambda: blocked_id in list_offered_nodes(entries[0]), "the node's return")


def test_revocation_reaches_the_delivery_port(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1,1")
    replicas = cluster.get_replicas(cluster.create_channel("final"))
    (edge,) = [node for node in cluster.nodes if node not in replicas]
    path = "final/source/playlist.m3u8"
    assert fetch_definitive(edge, path).status == 200
    cluster.run_command("credentials", "revoke", edge["id"])
    wait_until(lambda: fetch_url(get_live_url(edge, path)).status == 503, "a failed read barrier")
    assert fetch_definitive(replicas[0], path).status == 200


def test_sighup_reloads_valid_credentials_and_keeps_running(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    for process in (cluster.get_process("c1-n1"), cluster.get_process("c2-controller")):
        directory = cluster.directory / process["id"] / "credentials"

        def reload(expected_event, process=process):
            os.kill(process["pid"], signal.SIGHUP)
            wait_until(lambda: cluster.read_events(process["id"], expected_event), expected_event)
            expiry_time_s = read_metric(cluster, process, "vmesh_credentials_expiry_time_seconds")
            return round((expiry_time_s - time.time()) / DAY_S)

        (directory / "identity.pem").write_text("not a certificate")
        assert reload("credentials_rejected") == 825
        assert cluster.fetch_admin(process, "/v1/revocations").status == 200
        arguments = ["credentials", "issue", process["role"], process["id"], "--days", "30"]
        arguments += ["--host", process["host"], "--out", directory]
        cluster.vmesh.run_command(*arguments, "--authority", cluster.directory / "authority")
        assert reload("credentials_reloaded") == 30
        assert cluster.fetch_admin(process, "/v1/revocations").status == 200

    # Both transports of the node now make new handshakes.
    cluster.run_command("fault", "kill", "--node", "c2-n1")
    cluster.run_command("fault", "restart", "--node", "c2-n1")
    cluster.wait_for_active_replicas(cluster.create_channel("final"))
    cluster.run_command("fault", "kill", "--node", "c3-n1")
    node = cluster.get_process("c1-n1")
    assert fetch_definitive(node, "final/source/playlist.m3u8").status == 200
