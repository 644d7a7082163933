#!/usr/bin/python3
"""A rolling restart stops segment expiry for a whole retention period, which fills the disk share.

The control run omits the restart.
"""

import signal
import time

from harness import Publisher, get_time, log_message, require_condition, run_script, wait_until

RETENTION_S = 60
STORAGE_LIMIT_MIB = 100
MAX_ACKNOWLEDGEMENT_GAP_S = 4


def count_source_segments(cluster, node_id):
    return len(list((cluster.get_data_directory(node_id) / "segments").glob("*-1-*")))


def run_scenario(cluster, is_control):
    cluster.start_cluster(
        3,
        node_options=[
            f"storage_limit_mib={STORAGE_LIMIT_MIB}",
            "wal_file_mib=4",
            "disk_reserve_mib=4",
        ],
    )
    stream_key = cluster.create_channel("final", "--retention", f"{RETENTION_S}s")
    publisher = Publisher(cluster, "final", stream_key, frame_size=25000)  # 6 Mbit/s.
    publisher.start()
    time.sleep(RETENTION_S + 30)
    require_condition(not publisher.errors, f"errors before the restart: {publisher.errors[:1]}")
    steady_count = peak_count = count_source_segments(cluster, "c1-n1")
    for node_id in [] if is_control else cluster.node_ids:
        cluster.stop_process(node_id, signal.SIGTERM)
        cluster.start_process(node_id)
        require_condition(wait_until(lambda: cluster.is_ready(node_id), 20), "/readyz is not 200")
    restart_time = get_time()
    while get_time() < restart_time + RETENTION_S + 15:
        time.sleep(5)
        segment_count = count_source_segments(cluster, "c1-n1")
        peak_count = max(peak_count, segment_count)
        status = cluster.show_channel("final")
        log_message(f"source_segment_count={segment_count} state={status.get('state')}")
    times = [
        restart_time,
        *(t for t in publisher.acknowledgement_times if t > restart_time),
        get_time(),
    ]
    gap_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    refusal_count = sum(error["code"] == "overloaded" for _, error in publisher.errors)
    return (
        gap_s <= MAX_ACKNOWLEDGEMENT_GAP_S and peak_count <= steady_count + 8,
        f"about {steady_count} stored source segments, and no acknowledgement gap above 4 s",
        f"{peak_count} segments, a gap of {gap_s:.1f} s, {refusal_count} overloaded errors",
    )


run_script(run_scenario)
