#!/usr/bin/python3
"""K15, PLAY-10: `channel end` must save the frames that the ingest node has received.

The ingest node is cut off from its peers for at most 4 s, during which it receives 30 frames and
the broadcast is ended. In the control, `channel end` follows the outage.
"""

import time

from harness import NativeClient, drop_packets, run_reproduction, wait_until


def count_saved_frames(cluster):
    responses = [cluster.fetch_path(f"final/source/{sequence}.seg")
                 for sequence in range(cluster.get_last_sequence("final") + 1)]
    return sum(int.from_bytes(body[28:32]) for status, body in responses if status == 200)


def reproduce(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    node = cluster.nodes[0]

    def connect_client():
        client = NativeClient(node, "final", key, codec="synthetic", fps=30, gop_frames=60)
        return client.next_index is not None and client

    client = wait_until(connect_client, 60, "READY")
    client.send_frames([b"frame"] * 70)
    wait_until(lambda: client.acknowledged_count == 70, 30, "ACK 70")
    command = [cluster.vmesh, "channel", "end", "final", "--dir", cluster.cluster_directory]
    with drop_packets(*(f"ip protocol udp ip {end} {node['host']}" for end in ("saddr", "daddr"))):
        client.send_frames([b"frame"] * 30)
        time.sleep(1)
        if not is_control:
            process = cluster.start_process(command)
        time.sleep(2.5)
    if is_control:
        wait_until(lambda: client.acknowledged_count == 100, 10)
        process = cluster.start_process(command)
    process.wait(120)
    wait_until(lambda: count_saved_frames(cluster) == 100, 15)
    count = count_saved_frames(cluster)
    return count == 100, "100 saved frames", f"{count}, error={client.error}"


run_reproduction(reproduce)
