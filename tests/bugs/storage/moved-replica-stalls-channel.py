#!/usr/bin/python3
"""B7: two running replicas in two cabinets must keep a channel live after one node fails.

Trigger: c1-n1 restarts in cabinet c2, and c2-n1 is then killed. Control: it restarts in cabinet c9.
"""

import re
import time

from harness import Publisher, get_time, require_condition, run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(3)
    publisher = Publisher(cluster, "final", cluster.create_channel("final"))
    publisher.start()
    require_condition(wait_until(lambda: publisher.acknowledgement_times, 30), "no ACK")
    cluster.stop_process("c1-n1")
    path = cluster.directory / "c1-n1/node.toml"
    cabinet = "c9" if is_control else "c2"
    path.write_text(re.sub(r"(?m)^cabinet = .*", f'cabinet = "{cabinet}"', path.read_text()))
    cluster.start_process("c1-n1")
    require_condition(wait_until(lambda: cluster.is_ready("c1-n1"), 30), "c1-n1 is not ready")
    time.sleep(5)
    cluster.stop_process("c2-n1")
    kill_time = get_time()
    has_resumed = wait_until(lambda: publisher.acknowledgement_times[-1] > kill_time + 2, 30)
    got = f"has_resumed={bool(has_resumed)}, {cluster.show_channel('final').get('problems')}"
    return bool(has_resumed), "acknowledgements within 30 s of the failure", got


if __name__ == "__main__":
    run_script(run_scenario)
