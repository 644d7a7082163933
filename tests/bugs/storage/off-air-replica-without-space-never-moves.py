#!/usr/bin/python3
"""An off-air channel must go on air again when two replicas lack space and other nodes have it.

Trigger: two replicas' disks drop to 70 MiB free while the channel is off air.
Control: they drop to 8 MiB free, which is below a quarter of the reserve.
"""

import os
import subprocess
import time

from harness import Publisher, log_message, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(5, controller_options=["replica_timeout=5s"])
    for node_id in cluster.node_ids:
        cluster.stop_process(node_id)
        path = cluster.get_data_directory(node_id)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", path])
        cluster.start_process(node_id)
        require_condition(wait_until(lambda: cluster.is_ready(node_id), 30), f"{node_id} unready")
    stream_key = cluster.create_channel("final")
    publisher = Publisher(cluster, "final", stream_key)
    publisher.start()
    require_condition(wait_until(lambda: len(publisher.acknowledgement_times) > 20, 30), "no ACK")
    publisher.stop_publishing()
    require_condition(
        wait_until(lambda: cluster.show_channel("final").get("state") == "off_air", 30),
        "the channel is not off_air",
    )
    replicas = cluster.show_channel("final")["replicas"]
    for node_id in replicas[:2]:
        path = cluster.get_data_directory(node_id)
        status = os.statvfs(path)
        used_bytes = (status.f_blocks - status.f_bfree) * status.f_frsize
        size = used_bytes + ((8 if is_control else 70) << 20)
        subprocess.check_call(["mount", "-o", f"remount,size={size}", path])
    time.sleep(3)

    publisher = Publisher(cluster, "final", stream_key)
    publisher.start()
    is_accepted = bool(wait_until(lambda: publisher.acknowledgement_times, 65))
    codes = sorted({error["code"] for _, error in publisher.errors})
    log_message(f"replicas: {replicas}, then {cluster.show_channel('final').get('replicas')}")
    return is_accepted, "an ACK within 65 s", f"is_accepted={is_accepted}, errors={codes}"


if __name__ == "__main__":
    run_script(run_scenario)
