"""Turns the audited events in the nodes' logs into history records."""

import contextlib
import json
from collections.abc import Callable, Iterable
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
)


def read_log_records(directory: Path, get_time_s: Callable[[Json], float]) -> Iterable[Json]:
    """`directory` has the name of its node. `get_time_s` maps an event to the time of the run."""
    for path in directory.glob("log*.jsonl"):
        for line in path.read_text(errors="replace").splitlines():
            if not any(name in line for name in AUDITED_EVENTS):
                continue
            with contextlib.suppress(ValueError):  # SIGKILL can truncate a line.
                event = json.loads(line)
                if event["event"] in AUDITED_EVENTS and "channel" in event:
                    fields = ("channel", "rendition", "epoch", "sequence", "detail")
                    yield {
                        "type": ("" if "rendition" in event else "frame_") + event["event"],
                        "time_s": get_time_s(event),
                        "node": directory.name,
                    } | {key: event.get(key) for key in fields}
