"""Credentials on the admin API and on etcd, and the revocation of a node."""

import json
import shutil

from support.cluster import create_tls_context
from support.viewer import fetch_public_route, fetch_url
from support.waiting import wait_until


def get_revoked_ids(cluster, process):
    response = cluster.fetch_admin(process, "/v1/revocations")
    return json.loads(response.body)["revoked_ids"] if response.status == 200 else None


def test_admin_api_and_etcd_accept_only_their_own_credentials(unstarted_cluster):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    for process_id, path in [("c1-controller", "/v1/cluster"), ("c2-n1", "/v1/node")]:
        process = cluster.get_process(process_id)
        assert fetch_public_route(process, "/metrics").status == 200
        assert fetch_public_route(process, path).status == 401
        assert cluster.fetch_admin(process, path, credentials="c1-n1/credentials").status == 403
        assert cluster.fetch_admin(process, path).status == 200
    node_credentials = cluster.directory / "c1-n1" / "credentials"
    arguments = ["channel", "create", "final", "--credentials", node_credentials]
    assert "expected role=admin" in cluster.run_command(*arguments, expected_status=1)

    host = cluster.get_process("c1-etcd")["host"]
    directory = cluster.directory / "c1-controller" / "credentials"
    for url in (f"https://{host}:2379/version", f"https://{host}:2380/version"):
        for identity_file, expected_status in [
            (directory / "etcd-identity.pem", 200),
            (node_credentials / "identity.pem", None),
            (cluster.directory / "admin-credentials" / "identity.pem", None),
            (None, None),
        ]:
            context = create_tls_context(directory / "etcd-ca.pem", identity_file)
            assert fetch_url(url, context=context).status == expected_status, (url, identity_file)
        assert fetch_url(url.replace("https", "http")).status in (None, 400)


def test_revoked_replica_is_replaced_and_stays_refused_without_etcd(unstarted_cluster):
    cluster = unstarted_cluster.start(
        "--controller-option", "replica_timeout=3s", cabinet_sizes="1,1,1,1"
    )
    channel = cluster.create_channel("final")
    revoked, other, _ = cluster.get_replicas(channel)
    controller = cluster.get_process("c1-controller")
    assert "unknown_process" in cluster.run_command(
        "credentials", "revoke", "c9-n9", expected_status=1
    )
    assert cluster.run_json_command("credentials", "revoke", revoked["id"])["controller_count"] == 4

    def is_replaced():
        response = cluster.fetch_admin(other, "/v1/channels/final")
        return response.status == 200 and revoked["id"] not in json.loads(response.body)["replicas"]

    wait_until(is_replaced, "the replacement of the revoked replica")
    wait_until(lambda: b"isolated" in fetch_public_route(revoked, "/readyz").body, "not ready")

    for number in (1, 2, 3):
        cluster.run_command("fault", "kill", "--node", f"c{number}-etcd")
    cluster.run_command("credentials", "revoke", "former-admin", "--unregistered")
    cluster.run_command("fault", "kill", "--node", other["id"])
    shutil.rmtree(other["data_directory"])
    for number in (1, 2, 3, 4):
        cluster.run_command("fault", "kill", "--node", f"c{number}-controller")
    for process in (controller, other):
        cluster.run_command("fault", "restart", "--node", process["id"])
        expected_ids = [revoked["id"], "former-admin"]
        wait_until(lambda: get_revoked_ids(cluster, process) == expected_ids, "both revocations")

    # Without controllers, only the answer of a peer can make a restarted node ready.
    cluster.run_command("fault", "kill", "--node", controller["id"])
    spare = next(node for node in cluster.nodes if node["id"] not in (revoked["id"], other["id"]))
    cluster.run_command("fault", "kill", "--node", spare["id"])
    cluster.run_command("fault", "restart", "--node", spare["id"])
    wait_until(lambda: fetch_public_route(spare, "/readyz").status == 200, "readiness")
    # `other` may have answered the revoked node before it had the list again.
    wait_until(lambda: fetch_public_route(revoked, "/readyz").status == 503, "not ready again")
