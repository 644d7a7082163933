"""Joins the results of a fleet's hosts into one history."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, count
from pathlib import Path
from typing import Any

from ..common import CLOCK_TOLERANCE_S, BenchError, Json
from ..history import History, get_segment_key
from ..scenario import validate_scenario
from .layout import Layout
from .packing import RESULT_NAME, TICKS_PER_S, read_result
from .reduction import ENTRY_FIELDS, LISTING_STEP_S, STEPS_PER_SEGMENT

MAX_ONSET_SPREAD_S = 0.5
RESOURCE_FIELDS = ("anonymous_kib", "descriptor_count", "node_cpu_s")
# Each host writes these, and the history needs them once.
MERGED_TYPES = ("fault", "resources", "clock", "entry_range", "entry")


def create_invalid_record(reason: str) -> Json:
    return {"type": "invalid", "time_s": 0, "reason": reason}


def merge_faults(records: list[Json], process_hosts: dict[str, str]) -> Iterator[Json]:
    """An occurrence lasts from its first onset to its last end on the hosts of its targets."""
    occurrences: dict[tuple[str, int], dict[str, Json]] = defaultdict(dict)
    for record in sorted(records, key=lambda item: item["end_s"] is not None):
        occurrences[record["id"], record["repeat_index"]][record["recorder"]] = record
    for (fault_id, index), by_host in occurrences.items():
        name = f"fault id={fault_id} repeat_index={index}"
        targets = next(iter(by_host.values()))["targets"]
        hosts = {process_hosts[item] for item in targets if item in process_hosts}
        if missing := sorted(hosts - by_host.keys()):
            yield create_invalid_record(f"{name}: hosts {missing} did not apply it")
        applied = [by_host[host] for host in hosts & by_host.keys()] or list(by_host.values())
        onsets_s = [item["onset_s"] for item in applied]
        if (spread_s := max(onsets_s) - min(onsets_s)) > MAX_ONSET_SPREAD_S:
            yield create_invalid_record(f"{name}: the hosts applied it {spread_s:.2f} s apart")
        ends_s = [item["end_s"] for item in applied]
        yield applied[0] | {
            "onset_s": min(onsets_s),
            "end_s": None if None in ends_s else max(ends_s),
        }


def merge_resources(records: list[Json], host_count: int) -> Iterator[Json]:
    """Sum the samples of each second in which every host took one."""
    samples: dict[int, dict[str, Json]] = defaultdict(dict)
    for record in records:
        samples[record["second"]][record["recorder"]] = record
    for second, by_host in samples.items():
        if len(by_host) == host_count:
            totals = {key: sum(item[key] for item in by_host.values()) for key in RESOURCE_FIELDS}
            yield {"type": "resources", "time_s": second, **totals}


def merge_entries(entries: list[Json], ranges: list[Json]) -> Iterator[Json]:
    """Yield `entries`, and each entry of the viewers that they lack, with its earliest time."""
    earliest_steps: dict[tuple[Any, ...], dict[int, int]] = defaultdict(dict)
    for item in ranges:
        steps = earliest_steps[(item["channel"], item["rendition"], *map(item.get, ENTRY_FIELDS))]
        for sequence, step in zip(count(item["sequence"]), accumulate(item["steps"])):
            if step <= steps.get(sequence, step):
                steps[sequence] = step

    def get_time_s(sequence: int, step: int) -> float:
        return (step + sequence * STEPS_PER_SEGMENT) * LISTING_STEP_S

    for entry in entries:
        *stream, sequence = get_segment_key(entry)
        steps = earliest_steps.get((*stream, *map(entry.get, ENTRY_FIELDS)), {})
        if sequence in steps and entry["uri"] == f"{sequence}.seg":
            entry["time_s"] = min(entry["time_s"], get_time_s(sequence, steps.pop(sequence)))
        yield entry
    for key, steps in earliest_steps.items():
        fields = dict(zip(("channel", "rendition", *ENTRY_FIELDS), key))
        for sequence, step in steps.items():
            entry = {"type": "entry", "time_s": get_time_s(sequence, step), "sequence": sequence}
            yield entry | fields | {"uri": f"{sequence}.seg"}


def create_skew_records(clocks: list[Json]) -> Iterator[Json]:
    """Two hosts' times differ by at most the sum of their errors, and the rounding of a result."""
    errors_s = sorted(item["error_s"] for item in clocks) or [CLOCK_TOLERANCE_S / 2]
    skew_s = sum(errors_s[-2:]) + 1 / TICKS_PER_S
    yield {"type": "logs_collected", "time_s": 0, "skew_s": skew_s}
    if skew_s > CLOCK_TOLERANCE_S:
        limit = f"expected at most {CLOCK_TOLERANCE_S} s"
        yield create_invalid_record(f"the hosts' clocks may differ by {skew_s:.3f} s, {limit}")


def find_results(directories: list[Path]) -> list[Path]:
    return sorted(path for directory in directories for path in directory.rglob(RESULT_NAME))


def load_fleet_history(paths: list[Path]) -> History:
    """A second result of one host is ignored, so that overlapping copies can be passed."""
    headers: dict[int, Json] = {}
    records: list[Json] = []
    held: dict[str, list[Json]] = {name: [] for name in MERGED_TYPES}
    for path in paths:
        header, host_records = read_result(path)
        if header["scenario"] != next(iter(headers.values()), header)["scenario"]:
            raise BenchError(f"{path} has another scenario than {paths[0]}")
        if headers.setdefault(header["host_index"], header) is not header:
            continue
        for record in host_records:
            if record["type"] in ("fault", "resources"):
                record["recorder"] = header["host"]
            elif record["type"] == "invalid":
                record["reason"] = f"host {header['host_index']}: {record['reason']}"
            held.get(record["type"], records).append(record)
    scenario = validate_scenario(next(iter(headers.values()))["scenario"])
    host_count = Layout(scenario).host_count
    processes = next(
        (i["processes"] for i in records if i["type"] == "run" and "processes" in i), None
    )
    if processes is None:
        raise BenchError(f"no history of host {len(Layout(scenario).servers)}, the first generator")
    if missing := sorted(set(range(host_count)) - headers.keys()):
        records.append(create_invalid_record(f"no result of hosts {missing}"))
    records += merge_faults(held["fault"], {item["id"]: item["host"] for item in processes})
    records += merge_resources(held["resources"], len(headers))
    records += merge_entries(held["entry"], held["entry_range"])
    records += create_skew_records(held["clock"])
    return History(scenario, records)
