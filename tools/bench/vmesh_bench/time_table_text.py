"""Formats the report's time_table as Markdown."""

from collections.abc import Iterable, Iterator
from typing import Any

from .common import INFINITE, Json

DEFAULT_LEASE_MS = 660
RANK_KEYS = ("p50_ms", "p90_ms", "p99_ms", "max_ms")
REQUEST_NAMES = ("join", "playlist", "blocking_reload", "segment", "steering")
UNUSED_CORE_NAMES = {
    "other": "The kernel's own work, and other processes",
    "steal": "Withheld by the hypervisor",
    "iowait": "Idle while a disk was busy",
    "idle": "Idle",
}


def format_cell(value: Any) -> str:
    if value is None or isinstance(value, str):
        return value or ""
    if value == INFINITE:
        return "never"
    return f"{value:,.0f}" if abs(value) >= 10 or value % 1 == 0 else f"{value:.2f}"


def format_table(header: list[str], rows: Iterable[list[Any]]) -> str:
    lines = [header, ["---"] * len(header), *([*map(format_cell, row)] for row in rows)]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def list_phases(report: Json, scenario: Json) -> Iterator[tuple[str, Json | None, float | None]]:
    """Yield a name, a distribution and a limit in ms."""
    table, stages = report["time_table"], report["steady_stages"]
    trip_ms, encode_ms = get_trip_ms(scenario), get_encode_ms(scenario)
    delay_limit_ms = encode_ms + 9 * trip_ms
    failover_limit_ms = DEFAULT_LEASE_MS + encode_ms + 8 * trip_ms
    yield "A node is ready", table["phases"].get("node_ready"), None
    yield "A channel is created", table["phases"].get("channel_created"), None
    yield "Last chunk appended", stages.get("until_appended"), encode_ms + 2 * trip_ms
    yield "Synced by a second replica", stages.get("until_synced"), encode_ms + 3 * trip_ms
    yield "Cached at the probe's host", stages.get("until_cached"), delay_limit_ms
    yield "**At the probe**", report["steady_delay"], delay_limit_ms
    yield "The same at the peak", table["peak_delay"], delay_limit_ms
    for fault in report["faults"]:
        name = f"{fault['id']}#{fault['repeat_index']}"
        yield f"{name}: takeover", table["takeovers"].get(name), DEFAULT_LEASE_MS + trip_ms
        yield f"{name}: failover delay", fault["failover_delay"], failover_limit_ms
    yield "**Failover delay**", report["failover_delay"], failover_limit_ms
    without_relays = report["failover_delay_without_relays"]
    yield "The same without those that lost only a relay", without_relays, failover_limit_ms
    for roles, summary in report["failovers"]["by_lost_roles"].items():
        yield f"Lost {roles}", summary, None
    yield "A channel is repaired, by its polls", report["repair"], None
    yield "A viewer's startup", table["startup"], None
    for name in REQUEST_NAMES:
        yield f"A viewer's {name} request", report["response_times"].get(name), None


def get_trip_ms(scenario: Json) -> float:
    return float(scenario["topology"]["rtt_ms"] / 2 + scenario["topology"]["jitter_ms"] / 4)


def get_encode_ms(scenario: Json) -> float:
    groups = scenario["channels"]
    return float(max(1e3 * max(item["encode_cores"], default=0) / item["fps"] for item in groups))


def format_phases(report: Json, scenario: Json) -> str:
    rows = (
        [name, summary["count"], *map(summary.get, RANK_KEYS), limit_ms]
        for name, summary, limit_ms in list_phases(report, scenario)
        if summary and summary["count"]
    )
    return format_table(["Phase, ms", "Count", "Half", "90%", "99%", "Last", "Limit"], rows) + (
        "\nStages count from when a segment's last frame was due, outside faults. The limits "
        f"count {get_encode_ms(scenario):.3g} ms of encoding and {get_trip_ms(scenario):g} ms per "
        "one-way trip: 2 to the append, 3 to the sync, 9 to the probe. After a failure, the "
        f"default lease of {DEFAULT_LEASE_MS} ms and 8 trips.\n"
    )


def format_cores(name: str, cores: Json) -> str:
    threads = sorted(cores["threads"].items(), key=lambda item: -float(item[1]["cores"]))
    rows = [
        [thread, item["cores"], 100 * item["cores"] / cores["total"], item["waiting_cores"]]
        + [item["wakeups_per_s"], item["busiest_thread_cores"]]
        for thread, item in threads
    ]
    rows += [
        [label, cores[key], 100 * cores[key] / cores["total"], None, None, None]
        for key, label in UNUSED_CORE_NAMES.items()
    ]
    title = f"The {cores['total']:.0f} cores of {name}, at the peak"
    header = [title, "Cores", "%", "Waiting for a core", "Wakeups/s", "Busiest thread"]
    return format_table(header, rows)


def format_timeline(rows: list[Json]) -> str:
    header = ["From, s", "Viewers", "Playing", "Bitrate, %", "Requests/s", "Failed", "Stalled, %"]
    header += ["Delay p50", "p99"]
    header += ["Moves", "Packets/s", "UDP drops/s", "Median host, % busy", "Busiest"]
    header += ["Mean overload level"]
    first_keys = ["start_s", "viewer_count", "playing_count", "bitrate_pct", "requests_per_s"]
    first_keys += ["failure_count", "stalled_pct"]
    last_keys = (
        "move_count",
        "packets_per_s",
        "udp_drops_per_s",
        "median_busy_pct",
        "max_busy_pct",
        "overload_level",
    )
    return format_table(
        header,
        (
            [*map(row.get, first_keys), *map(row["delay"].get, ("p50_ms", "p99_ms"))]
            + [*map(row.get, last_keys)]
            for row in rows
        ),
    )


def format_metrics(peak: Json, overload: Json) -> str:
    columns = {"Value": peak} | ({"In the overload": overload} if overload else {})
    return format_table(
        ["All nodes at the peak; counters per second", *columns],
        (
            [f"`{name}`", *(column.get(name) for column in columns.values())]
            for name in sorted(peak | overload)
        ),
    )


def format_time_table(report: Json, scenario: Json) -> str:
    table = report["time_table"]
    slowest, overall = table["tail"]["slowest 1%"], table["tail"]["all"]
    sections = [
        f"The peak lasts from {table['peak_s'][0]:g} to {table['peak_s'][1]:g} s.\n",
        format_phases(report, scenario),
        *(format_cores(name, cores) for name, cores in table["cores"].items()),
        format_metrics(table["metrics"], table["overload_metrics"]),
        format_table(
            ["Why the last were last, % of segments", "Slowest 1%", "All"],
            ([cause, slowest.get(cause), value] for cause, value in overall.items()),
        ),
        format_timeline(table["timeline"]),
    ]
    return "\n".join(sections)
