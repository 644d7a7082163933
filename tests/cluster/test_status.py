"""What the commands and the metrics say about a broadcast."""

import contextlib
import time

from support.waiting import wait_until


def test_status_gives_viewers_failover_duration_end_and_missing_controllers(cluster, stream):
    controllers = [process for process in cluster.processes if process["role"] == "controller"]

    def get_listed_channel():
        return cluster.run_json_command("channel", "list")["channels"][0]

    def has_controller_series(prefix):
        return any(prefix in cluster.fetch_metrics(controller) for controller in controllers)

    broadcaster = stream.start_broadcaster()
    wait_until(lambda: cluster.show_channel("final")["viewer_count"] >= 7, "the viewers")
    wait_until(lambda: (get_listed_channel()["viewer_count"] or 0) >= 7, "the viewers in the list")
    wait_until(lambda: has_controller_series('vmesh_channel_viewers{channel="final"}'), "a gauge")
    primary = cluster.get_process(cluster.get_role_holder(stream.channel, "primary"))
    with cluster.inject_fault("pause", [primary]):
        stream.wait_for_progress()
    changes = cluster.show_channel("final")["epoch_changes"]
    assert any(item["cause"] == "lease_expired" and item["duration_ms"] > 0 for item in changes)

    start_ms = time.time() * 1000 - 1000
    broadcaster.finish()
    end = cluster.show_channel("final")["last_end"]
    assert end["cause"] == "broadcaster_ended" and start_ms < end["unix_time_ms"]
    wait_until(lambda: get_listed_channel()["last_end"] == end, "the end in the list")
    wait_until(lambda: has_controller_series('cause="broadcaster_ended",channel="final"'), "a time")
    assert "broadcaster_ended at" in cluster.run_command("channel", "list")
    assert " live " not in cluster.run_command("channel", "show", "final")

    with contextlib.ExitStack() as stack:
        for controller in controllers:
            stack.enter_context(cluster.inject_fault("kill", [controller]))
        expected = "no controller answers"
        assert expected in cluster.run_command("channel", "list", expected_status=1)
        assert expected in cluster.run_command("cluster", "status")
        wait_until(lambda: expected in cluster.run_command("channel", "show", "final"), expected)
        wait_until(
            lambda: "vmesh_controller_reachable 0" in cluster.fetch_metrics(primary), "the gauge"
        )
