"""What commands get from controllers that are revoked, or hear no node."""

import json
import time

from support.cluster import drop_packets
from support.waiting import wait_until


def test_revoked_controller_refuses_admin_requests(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    cluster.run_command("credentials", "revoke", "c1-controller")
    for path in ("/v1/cluster", "/v1/backup", "/v1/channels"):
        response = cluster.fetch_admin(cluster.get_process("c1-controller"), path)
        assert response.status == 503 and "revoked" in json.loads(response.body)["message"]
    assert cluster.run_json_command("channel", "list") == {"channels": []}


def test_commands_report_that_no_controller_hears_the_nodes(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")

    def list_node_health():
        processes = cluster.run_json_command("cluster", "status")["processes"]
        return [process["health"] for process in processes if process["role"] == "node"]

    with drop_packets({node["host"] for node in cluster.nodes}):
        wait_until(lambda: list_node_health() == ["unknown"] * 3, "nodes of unknown health")
        error = cluster.run_command("node", "drain", "c1-n1", "--timeout", "2s", expected_status=1)
        assert "does not hear most cabinets" in error


def test_removal_reports_unknown_progress_once_no_controller_hears_the_nodes(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1,1")
    removed, stopped, _ = cluster.get_replicas(cluster.create_channel("final"))
    # With another replica down, the removal cannot finish.
    cluster.run_command("fault", "kill", "--node", stopped["id"])
    command = cluster.vmesh.start_command(
        "node", "remove", removed["id"], "--timeout", "12s", "--dir", cluster.directory
    )
    controller = cluster.get_process("c1-controller")
    wait_until(lambda: b"removing" in cluster.fetch_admin(controller, "/v1/cluster").body,
               "the accepted removal")
    time.sleep(3)  # Two nodes must save the request before the command gets its answer.
    with drop_packets({node["host"] for node in cluster.nodes}):
        assert "progress is unknown" in cluster.vmesh.wait_for_command(command, expected_status=1)


def test_removal_fails_once_an_undrain_has_replaced_it(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1,1")
    removed, stopped, _ = cluster.get_replicas(cluster.create_channel("final"))
    # With another replica down, the removal cannot finish.
    cluster.run_command("fault", "kill", "--node", stopped["id"])
    command = cluster.vmesh.start_command(
        "node", "remove", removed["id"], "--timeout", "15s", "--dir", cluster.directory
    )
    controller = cluster.get_process("c1-controller")
    wait_until(lambda: b"removing" in cluster.fetch_admin(controller, "/v1/cluster").body,
               "the accepted removal")
    cluster.run_command("node", "undrain", removed["id"])
    error = cluster.vmesh.wait_for_command(command, expected_status=1)
    assert f"replaced lifecycle=removing at {removed['id']} (lifecycle=active)" in error
