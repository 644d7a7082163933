#!/usr/bin/python3
"""vmesh_credentials_expiry_time_seconds must not be later than the time at which handshakes fail.

Trigger: credentials are issued by an authority that expires in 2 days. Control: it is new.
Needs faketime, which only backdates the authority and moves the clock of `--check`.
"""

import re
import subprocess
import time

from harness import require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    authority, credentials = cluster.root / "authority", cluster.root / "credentials"
    subprocess.check_call(["faketime", "-f", "-1d" if is_control else "-3648d", cluster.binary,
                           "credentials", "create-authority", "--authority", authority])
    if subprocess.call([cluster.binary, "credentials", "issue", "node", "c1-n1",
                        "--authority", authority, "--out", credentials]) != 0:
        return not is_control, "a refusal only for an expiring authority", "a refusal"
    argv = cluster.processes["c1-n1"]["argv"]
    argv += ["--credentials-directory", str(credentials)]
    cluster.stop_process("c1-n1")
    # The former directory belongs to the former authority's cluster.
    argv += ["--data-directory", str(cluster.root / "new-data")]
    cluster.start_process("c1-n1")
    metrics = wait_until(lambda: cluster.fetch_admin_path("c1-n1", "/metrics")[1], 20)
    require_condition(metrics, "c1-n1 serves no metrics")
    expiry_time = float(re.search(rb"\nvmesh_credentials_expiry_time_seconds (\S+)", metrics)[1])
    day_count = round((expiry_time - time.time()) / 86400)
    is_valid = subprocess.call(["faketime", "-f", "+3d", *argv, "--check"]) == 0
    got = f"reported_day_count={day_count}, is_valid_in_3_days={is_valid}"
    return is_valid == (day_count > 3), "a metric that agrees with the validity", got


if __name__ == "__main__":
    run_script(run_scenario)
