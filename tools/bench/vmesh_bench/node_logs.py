"""Turns the audited events in the logs of nodes and controllers into history records."""

import contextlib
import json
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from .common import Json

AUDITED_EVENTS = (
    "lease_requested",
    "lease_acquired",
    "segment_appended",
    "segment_synced",
    "part_synced",
    "segment_cached",
    "checkpoint_received",
    "stream_opened",
    "stream_closed",
    "fan_in_peak",
    "tails_merged",  # Of a controller.
)
COPIED_FIELDS = ("channel", "rendition", "epoch", "sequence", "detail")


def read_log_events(directory: Path) -> Iterator[Json]:
    for path in directory.glob("log*.jsonl"):
        with path.open(errors="replace") as file:
            for line in file:
                with contextlib.suppress(ValueError):  # SIGKILL can truncate a line.
                    yield json.loads(line)


def create_log_record(event: Json, node_id: str, time_s: float) -> Json | None:
    """Return nothing unless `event` is audited."""
    if event["event"] not in AUDITED_EVENTS or "channel" not in event:
        return None
    record_type = ("" if "rendition" in event else "frame_") + event["event"]
    fields = {key: event.get(key) for key in COPIED_FIELDS}
    return {"type": record_type, "time_s": time_s, "node": node_id} | fields


def read_log_records(directory: Path, get_time_s: Callable[[Json], float]) -> Iterable[Json]:
    """`directory` has the name of its node. `get_time_s` maps an event to the time of the run."""
    for event in read_log_events(directory):
        if record := create_log_record(event, directory.name, get_time_s(event)):
            yield record
