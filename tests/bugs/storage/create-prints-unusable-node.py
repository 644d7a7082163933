#!/usr/bin/python3
"""The URLs that `channel create` prints must name a node that accepts broadcasters.

Trigger: one node is drained, and another is marked down. Control: all are active.
"""

import re
import time

from harness import run_script


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)
    unusable_hosts = []
    if not is_control:
        cluster.run_command("node", "drain", "c4-n1")
        cluster.stop_process("c5-n1")
        unusable_hosts = [cluster.processes[node_id]["host"] for node_id in ("c4-n1", "c5-n1")]
        time.sleep(12)  # Exceeds node_timeout.
    hosts = []
    for index in range(25):
        result = cluster.run_command("channel", "create", f"channel{index}", "--codec", "h264")
        hosts.append(re.search(r"rtmp://([\d.]+):", result.stdout)[1])
    counts = {host: hosts.count(host) for host in unusable_hosts if host in hosts}
    return not counts, "no URL of a drained or dead node", f"counts={counts} of {len(hosts)}"


if __name__ == "__main__":
    run_script(run_scenario)
