#!/usr/bin/python3
"""After `channel recover` succeeds, the earlier replicas should acknowledge no frame.

Two replicas reach only each other. The control also separates them.
"""

from harness import NativeClient, drop_packets, run_reproduction, wait_until


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=5)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 30)
    replicas = [cluster.get_node(node_id) for node_id in cluster.get_channel("final")["replicas"]]
    hosts = "{" + ",".join(node["host"] for node in replicas[:2]) + "}"
    rules = [f"ip protocol udp ip saddr {hosts} ip daddr != {hosts}",
             f"ip protocol udp ip saddr != {hosts} ip daddr {hosts}"]
    if is_control:
        rules.append(f"ip protocol udp ip saddr {hosts} ip daddr {hosts}")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    with drop_packets(*rules):
        wait_until(recover_channel, 60, "the recovery")
        client = NativeClient(replicas[0], "final", key, codec="synthetic", fps=30, gop_frames=60)
        if client.next_index is not None:
            client.send_frames([b"frame"] * 60)
            wait_until(lambda: client.acknowledged_count == 60 or client.is_closed, 10)
        count = client.acknowledged_count
    return count == 0, "acknowledged_count=0", f"acknowledged_count={count}, error={client.error}"


run_reproduction(reproduce)
