#!/usr/bin/python3
"""K13, CLI-3: after `rotate-key` succeeds, the old key must not publish.

Two replicas, one of them the ingest node, reach only each other. The control isolates only one.
"""

from harness import NativeClient, drop_packets, run_reproduction, wait_until


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=5)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 30)
    replicas = [cluster.get_node(node_id) for node_id in cluster.get_channel("final")["replicas"]]
    hosts = "{" + ",".join(node["host"] for node in replicas[:1 if is_control else 2]) + "}"
    expected = "rotate-key names the isolated replicas, or the old key gets no acknowledgement"
    with drop_packets(f"ip protocol udp ip saddr {hosts} ip daddr != {hosts}",
                      f"ip protocol udp ip saddr != {hosts} ip daddr {hosts}"):
        result = cluster.run_command("channel", "rotate-key", "final", check=False)
        if result.returncode != 0:
            # With one isolated replica, the other two must confirm the rotation.
            is_refused = "two replicas of channel=final did not save it" in result.stdout
            return is_refused and not is_control, expected, result.stdout.strip()
        client = NativeClient(replicas[0], "final", key, codec="synthetic", fps=30, gop_frames=60)
        if client.next_index is not None:
            client.send_frames([b"frame"] * 60)
            wait_until(lambda: client.acknowledged_count == 60 or client.is_closed, 10)
        count = client.acknowledged_count
        return count == 0, expected, f"acknowledged_count={count}, error={client.error}"


run_reproduction(reproduce)
