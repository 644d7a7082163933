"""Measures what the nodes of a local cluster spend in the second half of a run."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from .common import Json
from .history import History
from .usage import average_metrics

ENCODER_THREAD = "node vmesh-encoder"
REPLICA_COUNT = 3


def read_io_counter(directory: Path, name: str) -> int:
    lines = (directory / "io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)[name])


def read_process_counters(pid: int) -> Counter[str]:
    """Return the disk and memory counters. Empty if they cannot be read."""
    counters: Counter[str] = Counter()
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            if (thread / "comm").read_text() == "vmesh-wal\n":  # It syncs once per write.
                counters["wal_syncs"] += read_io_counter(thread, "syscw")
        counters["written_bytes"] = read_io_counter(Path(f"/proc/{pid}"), "write_bytes")
        resident_pages, file_pages = Path(f"/proc/{pid}/statm").read_text().split()[1:3]
        counters["anonymous_bytes"] = (int(resident_pages) - int(file_pages)) * os.sysconf(
            "SC_PAGE_SIZE"
        )
        return counters
    return Counter()


def summarize_channel_cost(history: History) -> Json:
    """Return the nodes' cores by thread, and their work outside encoders per channel."""
    duration_s, channel_count = history.scenario["duration_s"], len(history.channels)
    usages, metrics = (
        [item for item in history[name] if duration_s / 2 < item["time_s"] <= duration_s]
        for name in ("usage", "metrics")
    )
    window_s = sum(item["duration_s"] for item in usages)
    cores: Counter[str] = Counter()
    wakeups_per_s = 0.0
    for item in usages:
        for name, (running_ms, _, wakeup_count, _) in item["threads"].items():
            if name.startswith("node "):
                cores.update({name: running_ms / 1e3 / window_s})
                wakeups_per_s += wakeup_count / window_s * (name != ENCODER_THREAD)
    packets_per_s = average_metrics(metrics).get("vmesh_peer_sent_packets_total")
    return {
        "cores": dict(cores.most_common()),
        "cores_per_channel": (cores.total() - cores[ENCODER_THREAD]) / channel_count,
        "wakeups_per_channel_s": wakeups_per_s / channel_count,
        "packets_per_channel_s": packets_per_s and packets_per_s / channel_count,
    }


def format_channel_cost(costs: Json | None) -> list[str]:
    if not costs or not costs["packets_per_channel_s"]:
        return []
    return [
        f"all nodes outside encoders, per channel: {costs['cores_per_channel']:.3g} cores, "
        f"{costs['wakeups_per_channel_s']:.0f} wakeups/s, "
        f"{costs['packets_per_channel_s']:.0f} packets/s"
    ]


def summarize_node_costs(history: History) -> Json | None:
    """Return totals over all nodes. A restart resets counters, so a run with faults has none."""
    if len(history["node_counters"]) != 2 or history["fault"]:
        return None
    first, last = history["node_counters"]
    rates: Counter[str] = Counter(last["counters"])
    rates.subtract(first["counters"])
    duration_s = last["time_s"] - first["time_s"]
    retained_bps = sum(1e3 * sum(item["ladder_kbps"]) for item in history.channels.values())
    retained_bytes = REPLICA_COUNT * retained_bps / 8 * duration_s
    return {
        **summarize_channel_cost(history),
        "wal_syncs_per_s": rates["wal_syncs"] / duration_s,
        "written_per_retained_byte": rates["written_bytes"] / retained_bytes,
        "anonymous_mib": last["counters"].get("anonymous_bytes", 0) / 2**20,
    }
