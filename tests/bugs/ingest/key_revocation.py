"""Checks that isolated replicas accept no key that a successful command has revoked."""

from harness import NativeClient, drop_packets, wait_until


def check_revocation(cluster, is_control, action):
    """Run `channel ACTION`, and return the verdict for run_reproduction."""
    cluster.start(cabinet_count=5)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 30)
    replicas = [cluster.get_node(node_id) for node_id in cluster.get_channel("final")["replicas"]]
    hosts = "{" + ",".join(node["host"] for node in replicas[:1 if is_control else 2]) + "}"
    expected = f"{action} names the isolated replicas, or the old key gets no acknowledgement"
    with drop_packets(f"ip protocol udp ip saddr {hosts} ip daddr != {hosts}",
                      f"ip protocol udp ip saddr != {hosts} ip daddr {hosts}"):
        result = cluster.run_command("channel", action, "final", check=False)
        if result.returncode != 0:
            # With one isolated replica, the other two must confirm the change.
            is_refused = "two replicas of channel=final did not save it" in result.stdout
            return is_refused and not is_control, expected, result.stdout.strip()
        client = NativeClient(replicas[0], "final", key, codec="synthetic", fps=30, gop_frames=60)
        if client.next_index is not None:
            client.send_frames([b"frame"] * 60)
            wait_until(lambda: client.acknowledged_count == 60 or client.is_closed, 10)
        count = client.acknowledged_count
        return count == 0, expected, f"acknowledged_count={count}, error={client.error}"
