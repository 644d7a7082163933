#!/usr/bin/python3
"""With three cabinets and etcd left, `accept-store`, `node remove` and `recover` must resume a
channel.

Trigger: six of nine cabinets are lost together. Control: they are lost in two steps, 12 s apart.
"""

import itertools
import time

from harness import Cluster, poll_until, print_step, publish_frames, run_test

LOST_CABINETS = ("c4", "c5", "c6", "c7", "c8", "c9")


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1,1,1,1,1,1")
    lost_ids = [f"{cabinet}-n1" for cabinet in LOST_CABINETS]
    for index in itertools.count():
        channel = f"channel-{index}"
        stream_key = cluster.create_channel(channel)
        if len(set(cluster.list_channels()[channel]["replicas"]) & set(lost_ids)) >= 2:
            break
    time.sleep(8)
    for cabinet in LOST_CABINETS:
        cluster.run_command("fault", "kill", "--cabinet", cabinet)
        if is_control and cabinet == "c6":
            time.sleep(12)
    time.sleep(10)
    print_step(cluster.run_command("cluster", "accept-store").stdout.strip())
    removal = cluster.run_command("node", "remove", *lost_ids, "--timeout", "10s", check=False)
    print_step(f"node remove: {removal.stdout.strip()}{removal.stderr.strip()}")

    def recover_channel():
        result = cluster.run_command("channel", "recover", channel, check=False)
        print_step(f"channel recover: {result.stdout.strip()}{result.stderr.strip()}")
        return result.returncode == 0

    got = {"is_recovered": poll_until(recover_channel, 90, interval_s=15)}
    got["broadcast"] = publish_frames(cluster.get_process("c1-n1"), channel, stream_key, 60, 5)
    return {"is_recovered": True, "broadcast": "accepted"}, got


if __name__ == "__main__":
    run_test(check_promise)
