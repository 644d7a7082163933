"""What commands get from controllers that are revoked, or hear no node."""

import json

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
