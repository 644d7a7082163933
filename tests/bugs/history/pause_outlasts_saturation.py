#!/usr/bin/python3
"""P15: 15 s after a saturation, nothing is shed or refused because of it.

The primary of 720p stops for 150 ms of every 250 ms, as under a CPU quota with a long period. That
alone sheds nothing. It is first saturated until it pauses 720p, which the control omits. The other
four nodes are idle.
"""

import signal
import threading
import time

import harness
from harness import Cluster, Publisher, fetch, wait_until

RECOVERY_TIMEOUT_S = 30  # Twice the promise.
SATURATING_CYCLE_S = (0.3, 0.05)
HARMLESS_CYCLE_S = (0.15, 0.1)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 5, 1) as cluster:
        Publisher("match", cluster.create_channel("match"), cluster.nodes, 9000)
        second_key = cluster.create_channel("second", ladder="360p:40000:100")
        time.sleep(8)
        node = cluster.get_process(cluster.get_channel("match")["renditions"]["720p"]["primary"])
        idle_node = next(other for other in cluster.nodes if other is not node)
        log_path = cluster.directory / node["id"] / "log.jsonl"
        cycle_s = HARMLESS_CYCLE_S if is_control else SATURATING_CYCLE_S
        stop_event = threading.Event()

        def throttle_node():
            while not stop_event.is_set():
                stop_s, run_s = cycle_s
                cluster.send_signal([node], signal.SIGSTOP)
                time.sleep(stop_s)
                cluster.send_signal([node], signal.SIGCONT)
                time.sleep(run_s)

        def is_offered():
            return b"/720p" in fetch(idle_node, "match/index.m3u8")[1]

        thread = threading.Thread(target=throttle_node)
        thread.start()
        try:
            if not is_control:
                wait_until(lambda: "cpu_saturated" in log_path.read_text(), 30, "cpu_saturated")
                cycle_s = HARMLESS_CYCLE_S
                wait_until(lambda: "saturation_ended" in log_path.read_text(), 30, "its end")
            time.sleep(RECOVERY_TIMEOUT_S)
            has_720p = is_offered()
            publisher = Publisher("second", second_key, [node], 30)
            publisher.join(5)
            saturation_count = log_path.read_text().count("cpu_saturated")
        finally:
            stop_event.set()
            thread.join()
        if saturation_count != (0 if is_control else 1):
            raise harness.SetupError(f"the host is too busy: saturation_count={saturation_count}")
        return (
            has_720p and publisher.is_ended,
            f"720p and a new broadcast {RECOVERY_TIMEOUT_S} s after cpu_saturation_ended",
            f"has_720p={has_720p}, acknowledged_count={publisher.acknowledged_count}, "
            f"errors={sorted({error['code'] for error in publisher.errors})}",
        )


harness.run_script(check_promise)
