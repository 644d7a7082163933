"""Events and webhooks (P32), with receivers that verify each signature."""

import contextlib
import json
import shutil

import pytest
from support.api import Api, issue_backend_credentials
from support.ingest import Broadcaster, IngestConnection, create_hello
from support.waiting import wait_until
from support.webhook_receiver import WebhookReceiver

ALLOW_PRIVATE = ("--controller-option", "allow_private_webhooks=true")
SESSION_TYPES = ("session.", "broadcast.")


@pytest.fixture
def create_receiver():
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(WebhookReceiver(*arguments))


def summarize_events(events):
    return [(e["type"], e["data"].get("session_id"), e["data"].get("cause")) for e in events]


def publish_session(cluster, channel):
    """Return the summaries of its events."""
    broadcaster = Broadcaster(channel, cluster.nodes, frame_count=3).start()
    broadcaster.finish()
    return [
        ("session.started", broadcaster.session_id, None),
        ("session.ended", broadcaster.session_id, "broadcaster_ended"),
    ]


def wait_for_webhook(api, receiver, **expected):
    def find_webhook():
        webhooks = api.call("GET", "/v1/webhooks")["webhooks"]
        (webhook,) = [entry for entry in webhooks if entry["id"] == receiver.id]
        return expected.items() <= webhook.items() and webhook

    return wait_until(find_webhook, f"a webhook with {expected}")


def test_every_type_arrives_in_order_through_the_loss_of_the_senders_cabinet(
    unstarted_cluster, create_receiver
):
    cluster = unstarted_cluster.start(*ALLOW_PRIVATE)
    receiver = create_receiver(500).register(cluster)
    channel = cluster.create_channel("final")
    with IngestConnection(cluster.nodes[0]) as connection:
        connection.send_bytes(create_hello(channel, 1, stream_key="wrong"))
        assert connection.receive_error()["code"] == "unauthorized"

    def find_sender():
        ids = [f"c{number}-controller" for number in range(1, 7)]
        return [id for id in ids if cluster.read_events(id, "webhook_failed")]

    sender_id = wait_until(find_sender, "a failed delivery")[-1]
    receiver.status = 200
    (refusal,) = receiver.wait_for_events(1)
    assert refusal["data"] == {"channel": "final", "code": "unauthorized", "node": "c1-n1"}
    cabinet = cluster.get_cabinet(sender_id)
    nodes = sorted(cluster.nodes, key=lambda node: node not in cabinet)
    first = Broadcaster(channel, nodes).start()
    receiver.wait_for_events(1, "session.")

    with cluster.inject_fault("power-loss", cabinet):
        first.wait_for_acknowledgements(30)
        first.finish()
        receiver.wait_for_events(2, "session.")
    cluster.wait_for_active_replicas(channel)
    second = Broadcaster(channel, cluster.nodes).start()
    receiver.wait_for_events(3, "session.")

    def has_last_type(expected_type):
        return receiver.list_events()[-1]["type"] == expected_type

    with cluster.inject_fault("pause", cluster.get_replicas(channel)[:1]):
        wait_until(lambda: has_last_type("channel.degraded"), "a degradation")
    wait_until(lambda: has_last_type("channel.recovered"), "a recovery")
    cluster.run_command("channel", "end", "final")
    second.join()
    third = Broadcaster(channel, cluster.nodes).start()
    third.wait_for_acknowledgements(1)
    cluster.run_command("channel", "delete", "final")
    third.join()
    assert summarize_events(receiver.wait_for_events(7, *SESSION_TYPES)) == [
        ("session.started", first.session_id, None),
        ("session.ended", first.session_id, "broadcaster_ended"),
        ("session.started", second.session_id, None),
        ("session.ended", second.session_id, "operator_ended"),
        ("broadcast.ended", second.session_id, None),
        ("session.started", third.session_id, None),
        ("session.ended", third.session_id, "channel_deleted"),
    ]

    api = Api(cluster, issue_backend_credentials(cluster), sender_id)
    first_page = api.call("GET", "/v1/events?limit=2")
    rest = cluster.run_json_command("events", "--after", first_page["next_cursor"])
    events = first_page["events"] + rest["events"]
    assert events == receiver.wait_for_events(len(events))
    assert api.call("GET", "/v1/events?after=latest") == {**rest, "events": []}
    assert api.call("GET", "/v1/events?after=x", expected_status=400)["code"] == "bad_request"
    assert receiver.secret not in cluster.run_command("webhook", "list", "--json")
    cluster.check_keys_are_secret(receiver.secret.removeprefix("whsec_"))


def test_events_and_webhooks_outlast_every_controller_and_etcd(
    unstarted_cluster, create_receiver, tmp_path
):
    cluster = unstarted_cluster.start(*ALLOW_PRIVATE, cabinet_sizes="1,1,1")
    receiver, deleted = (create_receiver().register(cluster) for _ in range(2))
    channel = cluster.create_channel("final")
    cluster.run_command("cluster", "backup", "--out", tmp_path / "backup.json")
    cluster.run_command("webhook", "delete", deleted.id)
    cursor = cluster.run_json_command("events")["next_cursor"]
    controllers = [process for process in cluster.processes if process["role"] == "controller"]
    for controller in controllers:
        cluster.run_command("fault", "kill", "--node", controller["id"])
    expected = [event for _ in range(5) for event in publish_session(cluster, channel)]
    cluster.stop()
    cluster.run_command("cluster", "up")
    assert summarize_events(receiver.wait_for_events(10, "session.")) == expected

    cluster.stop()
    for process in cluster.processes:
        if process["role"] != "node":
            shutil.rmtree(process["data_directory"])
    cluster.run_command("cluster", "up")
    cluster.run_command("cluster", "restore", "--from", tmp_path / "backup.json")
    expected += publish_session(cluster, channel)
    assert summarize_events(receiver.wait_for_events(12, "session.")) == expected
    api = Api(cluster)
    error = api.call("GET", f"/v1/events?after={cursor}", expected_status=410)
    assert error["code"] == "cursor_expired"
    (webhook,) = api.call("GET", "/v1/webhooks")["webhooks"]
    assert (webhook["id"], webhook["store_restored"]) == (receiver.id, True)
    assert deleted.request_count == 0


def test_a_recovery_follows_a_degradation_that_etcd_has_lost(unstarted_cluster, create_receiver):
    cluster = unstarted_cluster.start(*ALLOW_PRIVATE, cabinet_sizes="1,1,1")
    receiver = create_receiver().register(cluster)
    broadcaster = Broadcaster(cluster.create_channel("final"), cluster.nodes).start()
    receiver.wait_for_events(1, "session.")
    control_processes = [process for process in cluster.processes if process["role"] != "node"]

    def has_last_type(expected_type):
        return receiver.list_events()[-1]["type"] == expected_type

    with cluster.inject_fault("pause", cluster.nodes[-1:]):
        wait_until(lambda: has_last_type("channel.degraded"), "a degradation")
        cluster.run_command("cluster", "backup", "--out", cluster.directory / "backup.json")
        broadcaster.wait_for_acknowledgements(30)  # Replicas repeat reports until confirmed.
        for process in control_processes:
            cluster.run_command("fault", "kill", "--node", process["id"])
            shutil.rmtree(process["data_directory"])
    wait_until(lambda: not cluster.show_channel("final")["problems"], "the problem's end")
    for process in control_processes:
        cluster.run_command("fault", "heal", "--node", process["id"])
    cluster.run_command("cluster", "restore", "--from", cluster.directory / "backup.json")
    wait_until(lambda: has_last_type("channel.recovered"), "a recovery")
    broadcaster.finish()


def test_failing_receivers_delay_no_other_and_show_their_state(unstarted_cluster, create_receiver):
    cluster = unstarted_cluster.start(*ALLOW_PRIVATE, cabinet_sizes="1,1,1")
    api = Api(cluster, issue_backend_credentials(cluster))
    target = create_receiver()
    redirecting = create_receiver(307, {"Location": target.url}).register(cluster)
    gone = create_receiver(410).register(cluster)
    silent, healthy = (create_receiver().register(cluster) for _ in range(2))
    silent.is_responsive.clear()
    truncating = create_receiver(200, {"Content-Length": "9", "Connection": "close"})
    truncating.register(cluster)
    expected = publish_session(cluster, cluster.create_channel("final"))
    for receiver in (healthy, truncating):
        assert summarize_events(receiver.wait_for_events(2, "session.")) == expected
        wait_for_webhook(api, receiver, state="active", pending_event_count=0)
    assert wait_for_webhook(api, silent)["pending_event_count"] >= 2
    wait_for_webhook(api, redirecting, state="failing", last_error="status=307")
    wait_for_webhook(api, gone, state="disabled")
    metrics = cluster.fetch_metrics(cluster.get_process("c1-controller"))
    assert f'vmesh_webhook_up{{webhook="{gone.id}"}} 0' in metrics
    silent.is_responsive.set()
    redirecting.status = 200
    for receiver in (silent, redirecting):
        assert summarize_events(receiver.wait_for_events(2, "session.")) == expected
        wait_for_webhook(api, receiver, state="active", pending_event_count=0)
    assert target.request_count == 0
    api.call("DELETE", f"/v1/webhooks/{gone.id}")
    assert api.call("DELETE", f"/v1/webhooks/{gone.id}", None, 404)["code"] == "unknown_webhook"


def test_a_private_address_needs_the_setting_also_when_it_is_connected(
    unstarted_cluster, create_receiver
):
    cluster = unstarted_cluster.start(*ALLOW_PRIVATE, cabinet_sizes="1,1,1")
    receiver = create_receiver()
    receiver.register(cluster, receiver.url.replace("127.0.0.1", "localhost"))
    cluster.stop()
    for path in cluster.directory.glob("*-controller/*.toml"):
        path.write_text(path.read_text().replace("allow_private_webhooks = true", ""))
    cluster.run_command("cluster", "up")
    api = Api(cluster)
    for url, code in [(receiver.url, "private_address"), ("ftp://localhost/", "bad_url")]:
        assert api.call("POST", "/v1/webhooks", {"url": url}, 400)["code"] == code
    assert json.loads(api.fetch("POST", "/v1/webhooks", '{"url": 1}').body)["code"] == "bad_request"
    publish_session(cluster, cluster.create_channel("final"))
    assert wait_for_webhook(api, receiver, state="failing")["last_error"].startswith("private_")
    assert receiver.request_count == 0
