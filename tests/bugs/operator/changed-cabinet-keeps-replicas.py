#!/usr/bin/python3
"""A segment may be listed only once two cabinets hold it, also after a node's `cabinet` has
changed.

Trigger: a replica's node restarts with the cabinet of another replica. Control: with a new cabinet.
The third replica's node is then killed, and a broadcast follows at once.
"""

import re
import time

from harness import Cluster, list_segments, print_step, publish_frames, run_test, wait_until
from harness import poll_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("1,1,1,1,1", "--controller-option", "rebalance_delay=10s")
    stream_key = cluster.create_channel("final")
    first, moved, third = map(cluster.get_process, cluster.list_channels()["final"]["replicas"])
    cluster.run_command("node", "drain", moved["id"])
    cluster.kill_process(moved["id"])
    config_path = cluster.directory / moved["id"] / "node.toml"
    cabinet = "c9" if is_control else first["cabinet"]
    config_path.write_text(
        re.sub(r"(?m)^cabinet = .*", f'cabinet = "{cabinet}"', config_path.read_text())
    )
    cluster.start_process(moved)
    cluster.run_command("node", "undrain", moved["id"])

    def get_cabinets():
        return {
            n["id"]: n["cabinet"] for n in cluster.run_json_command("cluster", "status")["nodes"]
        }

    def count_replica_cabinets():
        return len(set(map(get_cabinets().get, cluster.list_channels()["final"]["replicas"])))

    time.sleep(10)
    poll_until(lambda: count_replica_cabinets() == 3, 120, interval_s=2)
    got = {"replica_cabinet_count": count_replica_cabinets()}
    print_step(f"problems={cluster.run_json_command('channel', 'show', 'final')['problems']}")

    cluster.kill_process(third["id"])
    print_step(f"broadcast: {publish_frames(first, 'final', stream_key, 60)}")
    wait_until(lambda: list_segments(first, "final/source"), "a listed segment")
    time.sleep(1)
    holder_ids = {path.parents[2].name for path in cluster.directory.glob("*/data/segments/*")}
    print_step(f"holder_ids={holder_ids}, cabinets={get_cabinets()}")
    got["is_segment_in_two_cabinets"] = len(set(map(get_cabinets().get, holder_ids))) >= 2
    return {"replica_cabinet_count": 3, "is_segment_in_two_cabinets": True}, got


if __name__ == "__main__":
    run_test(check_promise)
