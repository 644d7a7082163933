"""Measures what the nodes of a local cluster spend in the second half of a run."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from .common import Json
from .history import History

THREAD_CLASSES = {"vmesh-encoder": "encoder", "vmesh-http": "viewer"}
REPLICA_COUNT = 3


def read_io_counter(directory: Path, name: str) -> int:
    lines = (directory / "io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)[name])


def read_process_counters(pid: int) -> Counter[str]:
    """Return CPU ticks by class of thread, and disk counters. Empty if they cannot be read."""
    counters: Counter[str] = Counter()
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
            counters[THREAD_CLASSES.get(name, "other")] += sum(map(int, rest.split()[11:13]))
            if name == "vmesh-wal":  # It syncs once per write.
                counters["wal_syncs"] += read_io_counter(thread, "syscw")
        counters["written_bytes"] = read_io_counter(Path(f"/proc/{pid}"), "write_bytes")
        resident_pages, file_pages = Path(f"/proc/{pid}/statm").read_text().split()[1:3]
        counters["anonymous_bytes"] = (int(resident_pages) - int(file_pages)) * os.sysconf(
            "SC_PAGE_SIZE"
        )
        return counters
    return Counter()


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
        "cores": {
            name: rates[name] / os.sysconf("SC_CLK_TCK") / duration_s
            for name in (*THREAD_CLASSES.values(), "other")
        },
        "wal_syncs_per_s": rates["wal_syncs"] / duration_s,
        "written_per_retained_byte": rates["written_bytes"] / retained_bytes,
        "anonymous_mib": last["counters"].get("anonymous_bytes", 0) / 2**20,
    }
