#!/usr/bin/python3
"""A deleted channel's segment files must be removed after a transient I/O error.

Trigger: one replica's `segments/` is read-only for 3 s. Control: it stays writable.
"""

import subprocess
import time

from harness import Publisher, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    publisher = Publisher(cluster, "final", cluster.create_channel("final", "--retention", "2s"))
    publisher.start()
    path = cluster.get_data_directory("c1-n1") / "segments"

    def count_files():
        return len(list(path.glob("*")))

    require_condition(wait_until(lambda: count_files() >= 9, 40), "fewer than 9 segment files")
    publisher.stop_publishing()
    time.sleep(2)
    if not is_control:
        subprocess.check_call(["mount", "--bind", "-o", "ro", path, path])
    cluster.run_command("channel", "delete", "final")
    time.sleep(3)
    if not is_control:
        subprocess.check_call(["umount", "--lazy", path])
    wait_until(lambda: count_files() == 0, 50)
    return count_files() == 0, "file_count=0 after 50 s", f"file_count={count_files()}"


if __name__ == "__main__":
    run_script(run_scenario)
