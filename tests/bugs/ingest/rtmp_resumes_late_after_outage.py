#!/usr/bin/python3
"""P25: after a 4 s outage of its TCP path, an RTMP publisher's frames should flow again at once.

The segment that the outage interrupted must be saved within 1.5 s of its end. The control cuts the
node's peer links instead, so the sender's TCP does not back off.
"""

import time

from harness import RtmpClient, drop_packets, read_tags, run_reproduction, wait_until

MAX_DELAY_S = 1.5


def reproduce(cluster, is_control):
    tags = read_tags(cluster.create_clip("clip.flv", 20))
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    node = cluster.nodes[0]
    RtmpClient(node, "final", key).start_sending(tags, time.monotonic())
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 15, "the first segment")
    rules = [f"ip protocol udp ip {end} {node['host']}" for end in ("saddr", "daddr")]
    if not is_control:
        rules = [f"tcp {port} {node['rtmp_port']}" for port in ("sport", "dport")]
    with drop_packets(*rules):
        time.sleep(4)
    end_time = time.monotonic()
    wait_until(lambda: cluster.get_last_sequence("final") >= 2, 15)
    delay_s = time.monotonic() - end_time
    return delay_s <= MAX_DELAY_S, f"a segment within {MAX_DELAY_S} s", f"{delay_s:.1f} s"


run_reproduction(reproduce)
