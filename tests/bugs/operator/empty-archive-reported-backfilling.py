#!/usr/bin/python3
"""OBS-1: `channel show` must not report a copy of segments that never existed.

Trigger: a channel is recovered before its first broadcast, and the survivor, which is no replica
any more, stops later. Control: the channel had a broadcast before the recovery.
"""

import time

from harness import Cluster, poll_until, publish_frames, run_test, wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("2,2,2")
    stream_key = cluster.create_channel("final")

    def show_channel():
        return cluster.run_json_command("channel", "show", "final")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    def list_problems():
        return [problem["code"] for problem in show_channel()["problems"]]

    survivor_id, *lost_ids = show_channel()["replicas"]
    if is_control:
        publish_frames(cluster.get_process(survivor_id), "final", stream_key, 120)
        time.sleep(4)
    for node_id in lost_ids:
        cluster.kill_process(node_id)
    cluster.run_command("node", "drain", survivor_id)  # Placement then omits it in every run.
    wait_until(recover_channel, "a recovery")
    time.sleep(5)
    wait_until(lambda: not list_problems(), "a channel without problems")
    cluster.kill_process(survivor_id)
    time.sleep(5)
    poll_until(lambda: not list_problems(), 40)
    return {"problems": []}, {"problems": list_problems()}


if __name__ == "__main__":
    run_test(check_promise)
