#!/usr/bin/python3
"""CLI-2, CLI-3: with one of three cabinets cut off, the CLI's changes reach a working controller.

The cut-off cabinet's controller is first in the list, and its admin port still answers. --control
cuts off the cabinet of the last controller instead.
"""

import time

from harness import log, require_value, run_test


def check_changes(cluster, is_control):
    cluster.start_processes("--cabinets", "3", "--nodes-per-cabinet", "1")
    for name in ("final", "probe"):
        cluster.create_channel(name)
    cluster.inject_fault("partition", "--cabinet", "c3" if is_control else "c1")
    time.sleep(12)
    status, body = cluster.send_request("c2-controller", "POST", "/v1/channels/probe/rotate-key")
    require_value(status == 200, f"a rotation at c2-controller gave {status} {body}")
    exit_statuses = {}
    for action in ("rotate-key", "end", "delete"):
        start_time = time.monotonic()
        result = cluster.run_command("channel", action, "final")
        exit_statuses[action] = result.returncode
        log(
            f"channel {action}: exit {result.returncode} after {time.monotonic() - start_time:.0f} "
            "s "
            f"{result.stderr.strip()}"
        )
    return (
        not any(exit_statuses.values()),
        "each command exits 0, since c2-controller accepts changes",
        f"exit statuses {exit_statuses}",
    )


run_test(check_changes)
