"""Loads and merges the recorded histories of a run."""

import json
import zlib
from array import array
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from functools import cached_property
from operator import itemgetter
from pathlib import Path

from .common import CLOCK_TOLERANCE_S, STOPPING_KINDS, BenchError, Json, read_json
from .node_logs import read_log_records
from .scenario import get_overload_start, load_scenario

# (channel, rendition name as in URLs, sequence)
SegmentKey = tuple[str, str, int]

IDLE_CODE = "rendition_idle"


def get_segment_key(record: Json) -> SegmentKey:
    return record["channel"], record["rendition"], record["sequence"]


def get_base_name(rendition: str) -> str:
    """Return "720p" for "720p.2"."""
    return rendition.partition(".")[0]


def combine_hashes(hashes: Iterable[int]) -> int:
    """Return a 32-bit digest of the hashes of successive segments, in order."""
    return zlib.crc32(array("Q", hashes))


class History:
    """The records of each type, in time order."""

    def __init__(self, scenario: Json, records: Iterable[Json]) -> None:
        self.scenario = scenario
        self.end_s: float = scenario["duration_s"] + scenario["drain_s"]
        self._records: dict[str, list[Json]] = defaultdict(list)
        self._first_times: dict[str, dict[SegmentKey, float]] = {}
        self.add_records(records)
        runs = [item for item in self["run"] if "processes" in item]
        self.run: Json = runs[0] if runs else {"processes": [], "channels": []}
        self.processes: dict[str, Json] = {item["id"]: item for item in self.run["processes"]}
        self.channels: dict[str, Json] = {item["name"]: item for item in self.run["channels"]}
        # Clients cannot tell the two apart, so this code declares no overload on such a channel.
        for item in self["failure"]:
            if item["code"] == "rendition_shed" and self.is_on_demand(item["channel"]):
                item["code"] = IDLE_CODE if item["request"] == "playlist" else item["code"]

    def __getitem__(self, record_type: str) -> list[Json]:
        return self._records[record_type]

    def add_records(self, records: Iterable[Json]) -> None:
        for record in records:
            self._records[record["type"]].append(record)
        for items in self._records.values():
            items.sort(key=itemgetter("time_s"))
        self._first_times.clear()

    def list_measured(self, record_type: str) -> list[Json]:
        """Return the records of the part of the run before the scenario's `overload`."""
        # A generator writes the histograms of that part when its timer for the start fires.
        end_s = get_overload_start(self.scenario) + (0.5 if record_type == "interval" else 5)
        return [item for item in self[record_type] if item["time_s"] < end_s]

    def is_on_demand(self, channel: str) -> bool:
        return self.channels.get(channel, {}).get("transcoding") == "on_demand"

    def get_cabinet(self, process_id: str) -> str:
        return str(self.processes.get(process_id, {}).get("cabinet"))

    def get_first_times(self, record_type: str) -> dict[SegmentKey, float]:
        if record_type not in self._first_times:
            records = reversed(self[record_type])
            self._first_times[record_type] = {get_segment_key(i): i["time_s"] for i in records}
        return self._first_times[record_type]

    @cached_property
    def correct_segments(self) -> dict[SegmentKey, Json]:
        """The first record of each segment that has the reference codec's bytes."""
        segments = reversed(self["segment"])
        return {get_segment_key(item): item for item in segments if item["verdict"] == "correct"}

    def group_records(self, record_type: str, field: str) -> dict[str, list[Json]]:
        groups: dict[str, list[Json]] = defaultdict(list)
        for record in self[record_type]:
            groups[record[field]].append(record)
        return groups


def read_records(path: Path) -> Iterable[Json]:
    with path.open(errors="replace") as file:
        for line_number, line in enumerate(file, 1):
            try:
                record = json.loads(line)
                if not isinstance(record, dict) or not {"type", "time_s"} <= record.keys():
                    raise ValueError("no type or time_s")
                yield record
            except ValueError as error:
                reason = f"{path}:{line_number}: malformed record: {error}"
                yield {"type": "invalid", "time_s": 0, "reason": reason}


def apply_onsets(history: History, path: Path) -> None:
    """Replace the planned times of faults that were injected from outside with the real ones."""
    start_unix_s = history.run.get("start_unix_s", 0)
    try:
        onsets = {(item["id"], item.get("repeat_index", 0)): item for item in read_json(path)}
        for record in history["fault"]:
            if onset := onsets.get((record["id"], record["repeat_index"])):
                end_unix_s = onset.get("end_unix_s")
                record["onset_s"] = onset["onset_unix_s"] - start_unix_s
                record["end_s"] = None if end_unix_s is None else end_unix_s - start_unix_s
                record["targets"] = onset.get("targets", record["targets"])
                record["is_confirmed"] = True
    except (KeyError, TypeError) as error:
        raise BenchError(f"{path}: expected a list of {{id, onset_unix_s}}: {error!r}") from error


def read_remote_logs(history: History, directory: Path) -> list[Json]:
    """Return the records of the logs that were copied from other hosts to `directory`/NODE_ID."""

    def get_time_s(event: Json) -> float:
        time = datetime.fromisoformat(event["time"])
        return float(time.timestamp() - history.run["start_unix_s"])

    records: list[Json] = [{"type": "logs_collected", "time_s": 0, "skew_s": CLOCK_TOLERANCE_S}]
    for node_id in (key for key, item in history.processes.items() if item["role"] == "node"):
        if not (directory / node_id).is_dir():
            reason = f"{directory / node_id} is missing: expected the log of every node"
            records.append({"type": "invalid", "time_s": 0, "reason": reason})
        events = read_log_records(directory / node_id, get_time_s)
        records += [item for item in events if item["channel"] in history.channels]
    return records + [
        {"type": "kill", "time_s": item["onset_s"], "targets": item["targets"]}
        for item in history["fault"]
        if item["kind"] in STOPPING_KINDS
    ]


def load_history(directories: list[Path]) -> History:
    scenario = load_scenario(directories[0] / "scenario.json")
    # File names are unique per shard, so a copy in a second directory counts once.
    paths = {path.name: path for item in directories for path in item.glob("history/*.jsonl")}
    records = (record for name in sorted(paths) for record in read_records(paths[name]))
    history = History(scenario, records)
    for path in filter(Path.exists, [directory / "onsets.json" for directory in directories]):
        apply_onsets(history, path)
    log_directory = directories[0] / "logs"
    if scenario["platform"] == "multi_host" and log_directory.is_dir():
        history.add_records(read_remote_logs(history, log_directory))
    return history
