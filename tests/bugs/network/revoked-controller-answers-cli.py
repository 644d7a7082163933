#!/usr/bin/python3
"""After a controller is revoked, commands must not take the cluster's state from it.

With --control, the controller is not revoked.
"""

import json
import time

import harness


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory, cabinet_count=4) as cluster:
        if not is_control:
            cluster.run_command("credentials", "revoke", "c1-controller")
        time.sleep(2)
        # The administrator no longer uses the revoked controller's address for this request.
        credentials_directory = cluster.directory / "admin-credentials"
        tls_context = harness.create_mutual_tls_context(credentials_directory)
        controller = cluster.list_processes("controller")[1]
        status = harness.send_request(
            controller["host"],
            controller.get("admin_port", 9090),
            "/v1/revocations/former-administrator",
            tls_context=tls_context,
            method="PUT",
        )[0]
        if status != 200:
            raise harness.SetupError(f"PUT /v1/revocations returned {status=}")
        time.sleep(10)
        ready_ids = [
            node["id"]
            for node in cluster.list_processes()
            if harness.send_request(node["host"], node["admin_port"], "/readyz")[0] == 200
        ]
        table = cluster.run_command("cluster", "status").stdout
        print(table)
        rows = [line.split() for line in table.splitlines() if line]
        down_ids = [row[0] for row in rows if row[0] in ready_ids and row[-1] == "down"]
        backup_path = cluster.root / "backup.json"
        cluster.run_command("cluster", "backup", "--out", str(backup_path))
        revoked_ids = json.loads(backup_path.read_text())["state"]["revoked_ids"]
    return (
        not down_ids and "former-administrator" in revoked_ids,
        "no ready node shown as down, and former-administrator in the backup's revoked_ids",
        f"ready nodes shown as down={down_ids}, revoked_ids={revoked_ids}",
    )


harness.run_main(run_test)
