#!/usr/bin/python3
"""A broadcast that fits its replicas' disks must also fit them after `channel recover`.

Trigger: `archive_retention` keeps the earlier segments, which the new replicas copy.
Control: the second broadcast follows without a recovery.
"""

import time

from harness import Cluster, SetupError, poll_until, run_test, wait_until

OPTIONS = ("--node-option", "storage_limit_mib=112", "--node-option", "retention=30s")
OPTIONS += ("--controller-option", "archive_retention=3600s")
LADDER = "720p:6000000:500,360p:100000:200"


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1,1,1", *OPTIONS)
    stream_key = cluster.create_channel("final", "--ladder", LADDER)

    def show_channel():
        return cluster.run_json_command("channel", "show", "final")

    def recover_channel():
        return cluster.run_command("channel", "recover", "final", check=False).returncode == 0

    def is_out_of_space():
        return any(problem["code"] == "no_disk_space" for problem in show_channel()["problems"])

    publish_arguments = ("publish", "final", "--key", stream_key, "--duration")
    if "overloaded" in cluster.run_command(*publish_arguments, "50s").stdout:
        raise SetupError("the first broadcast exceeds storage_limit_mib")
    time.sleep(2)
    if not is_control:
        for node_id in show_channel()["replicas"][1:]:
            cluster.kill_process(node_id)
        wait_until(recover_channel, "a recovery")
    publisher = cluster.start_command(*publish_arguments, "75s")
    is_stalled = poll_until(is_out_of_space, 60, interval_s=1)
    publisher.kill()
    return {"is_stalled": False}, {"is_stalled": is_stalled}


if __name__ == "__main__":
    run_test(check_promise)
