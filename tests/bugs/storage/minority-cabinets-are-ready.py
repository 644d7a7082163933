#!/usr/bin/python3
"""K20, API-5: two of five cabinets that reach only each other should not be ready.

The other cabinets stop, which gives the two the same messages as a partition. The control leaves
one cabinet.
"""

from harness import run_script, wait_until


def run_scenario(cluster, is_control):
    cluster.start_cluster(5)
    for process_id in cluster.processes:
        if not process_id.startswith("c5" if is_control else ("c4", "c5")):
            cluster.stop_process(process_id)
    is_ready = not wait_until(lambda: not cluster.is_ready("c5-n1"), 12)
    return not is_ready, "/readyz is 503", f"{is_ready=}"


run_script(run_scenario)
