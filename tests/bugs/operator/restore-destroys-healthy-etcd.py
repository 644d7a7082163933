#!/usr/bin/python3
"""`cluster restore` on a stopped local cluster must leave a cluster that answers and can start.

Trigger: two of the three cabinets with an original etcd member were removed earlier, as the runbook
says. Control: two cabinets without an etcd member were removed.
"""

from harness import Cluster, print_step, run_test, wait_until


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh")
    cluster.start_cluster("1,1,1,1,1", "--controller-option", "etcd_member_timeout=10s")
    cluster.create_channel("final")

    def count_voters(removed_cabinet):
        members = cluster.run_json_command("cluster", "status").get("etcd", [])
        return sum(
            m["up"] and not m["learner"] and m["cabinet"] != removed_cabinet for m in members
        )

    for cabinet in ("c4", "c5") if is_control else ("c1", "c2"):
        print_step(f"removing cabinet={cabinet}")
        cluster.run_command("node", "remove", "--cabinet", cabinet)
        wait_until(lambda: count_voters(cabinet) == 3, "three etcd members", 60)
    backup_path = root_directory / "backup.json"
    cluster.run_command("cluster", "backup", "--out", backup_path)
    cluster.run_command("cluster", "down")
    cluster.run_command("cluster", "up")  # Shows that etcd's data is intact.
    cluster.run_command("cluster", "down")

    print_step("restoring")
    restore = cluster.run_command("cluster", "restore", "--from", backup_path, check=False)
    print_step(f"cluster restore: {restore.stderr.strip()} {restore.stdout.strip()}")
    cluster.run_command("cluster", "down")
    start = cluster.run_command("cluster", "up", "--timeout", "20s", check=False)
    print_step(f"cluster up: {(start.stderr or start.stdout).splitlines()[0]}")
    got = {"restore_status": restore.returncode, "up_status": start.returncode}
    return {"restore_status": 0, "up_status": 0}, got


if __name__ == "__main__":
    run_test(check_promise)
