#!/usr/bin/python3
"""`node --check` must refuse settings with which the node cannot start.

Trigger: an unknown congestion_control, or two listeners on one port. Control: valid values.
"""

import subprocess

from harness import require_condition, run_script, wait_until

INVALID_SETTINGS = ["congestion_control=bbrr", "ingest_port=9090", "rtmp_port=7000"]
VALID_SETTINGS = ["congestion_control=reno", "ingest_port=7001", "rtmp_port=1937"]


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    process = cluster.processes["c1-n1"]
    original_argv, failed_settings = process["argv"], []
    for setting in VALID_SETTINGS if is_control else INVALID_SETTINGS:
        process["argv"] = [*original_argv, "--set", setting]
        if subprocess.call([*process["argv"], "--check"]) != 0:
            continue
        cluster.stop_process("c1-n1")
        cluster.start_process("c1-n1")
        require_condition(
            wait_until(lambda: cluster.is_ready("c1-n1") or not cluster.is_running("c1-n1"), 25),
            f"c1-n1 neither is ready nor has exited with {setting}",
        )
        if not cluster.is_running("c1-n1"):
            failed_settings.append(setting)
    print((cluster.directory / "c1-n1" / "output.log").read_text())
    return not failed_settings, "each checked setting starts", f"failed_settings={failed_settings}"


if __name__ == "__main__":
    run_script(run_scenario)
