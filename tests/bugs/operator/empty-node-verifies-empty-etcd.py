#!/usr/bin/python3
"""While controllers rebuild an emptied etcd, no request may deny that an existing channel exists.

Each round follows the runbook's etcd procedure, while clients repeat `cluster backup`, GET
/v1/channels and a viewer's join. Trigger: one node has a replaced disk. Control: it keeps its disk.
"""

import json
import shutil
import threading
import time

from harness import Cluster, fetch_path, print_step, run_test, wait_until

ROUND_COUNT = 6


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1,1")
    cluster.create_channel("final")
    backup_path = root_directory / "backup.json"
    node, controller = cluster.get_process("c1-n1"), cluster.get_process("c1-controller")
    control_plane = cluster.list_processes("etcd") + cluster.list_processes("controller")
    rounds = {"empty_backup": set(), "empty_channel_list": set(), "join_status_404": set()}

    def is_backup_empty():
        result = cluster.run_command("cluster", "backup", "--out", backup_path, check=False)
        return (
            result.returncode == 0
            and "channels" not in json.loads(backup_path.read_text())["state"]
        )

    def is_list_empty():
        status, body = cluster.call_admin_api(controller, "GET", "/v1/channels")
        return status == 200 and body["channels"] == []

    def is_channel_unknown():
        return fetch_path(node, "final/index.m3u8")[0] == 404

    def repeat_check(is_wrong, wrong_rounds, round_index, stop_event):
        while not stop_event.wait(0.1):
            if is_wrong():
                wrong_rounds.add(round_index)

    for round_index in range(ROUND_COUNT):
        time.sleep(2)
        for process in (*control_plane, node):
            cluster.kill_process(process["id"])
        if not is_control:
            shutil.rmtree(node["data_directory"])
        cluster.start_process(node)
        for member in cluster.list_processes("etcd"):
            shutil.rmtree(f"{member['data_directory']}/member")
            cluster.start_process(member, f"--initial-cluster-token=round-{round_index}")
        time.sleep(4)
        stop_event = threading.Event()
        checks = zip((is_backup_empty, is_list_empty, is_channel_unknown), rounds.values())
        threads = [
            threading.Thread(
                target=repeat_check, args=(*check, round_index, stop_event), daemon=True
            )
            for check in checks
        ]
        for thread in threads:
            thread.start()
        for process in cluster.list_processes("controller"):
            (cluster.directory / process["id"] / "data/etcd-endpoints").unlink(missing_ok=True)
            cluster.start_process(process)
        wait_until(
            lambda: "final" in cluster.run_command("channel", "list", check=False).stdout, "etcd"
        )
        stop_event.set()
        for thread in threads:
            thread.join()
        print_step(f"round_index={round_index}: {rounds}")
    return dict.fromkeys(rounds, 0), {name: len(indexes) for name, indexes in rounds.items()}


if __name__ == "__main__":
    run_test(check_promise)
