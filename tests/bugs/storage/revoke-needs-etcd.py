#!/usr/bin/python3
"""`credentials revoke --address` must work without etcd.

Trigger: the controllers restart while etcd has no quorum. Control: they keep running.
"""

import subprocess

from harness import require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    cluster.stop_process("c1-etcd")
    cluster.stop_process("c2-etcd")
    addresses = []
    for process_id in ("c1-controller", "c2-controller", "c3-controller"):
        if not is_control:
            cluster.stop_process(process_id)
            cluster.start_process(process_id)
        require_condition(
            wait_until(lambda: cluster.fetch_admin_path(process_id, "/healthz")[0] == 200, 20),
            f"{process_id} does not answer /healthz",
        )
        addresses.append(f"{cluster.processes[process_id]['host']}:9090")
    result = subprocess.run(
        [cluster.binary, "credentials", "revoke", "former-admin", "--unregistered", "--address",
         ",".join(addresses), "--credentials", cluster.directory / "admin-credentials"],
        capture_output=True, text=True, timeout=70,
    )
    got = f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()}"
    return result.returncode == 0, "exit status 0", got


if __name__ == "__main__":
    run_script(run_scenario)
