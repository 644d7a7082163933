"""Types and constants that the runner and the checker share."""

import json
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SEGMENT_S = 2.0
RETENTION_S = 600.0
MAX_RECOVERY_S = 4.0
FAULT_WINDOW_S = 5 * SEGMENT_S
CLOCK_TOLERANCE_S = 0.05  # Between the wall clocks of two hosts.
STOPPING_KINDS = ("crash", "power_loss")
# JSON has no infinity, and a number keeps comparisons against limits working.
INFINITE = 1e9


class BenchError(Exception):
    """A failure whose message is complete enough to show without a traceback."""


class StopSignalError(BenchError):
    """The program received a signal to stop."""


def read_json(path: Path) -> Any:
    """Parse a UTF-8 file, with or without a byte order mark."""
    try:
        return json.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise BenchError(f"{path}: cannot read: {error.strerror}") from error
    except (ValueError, RecursionError) as error:
        raise BenchError(f"{path}: expected UTF-8 JSON: {error}") from error


def write_json(path: Path, value: Any) -> None:
    path.write_text(json.dumps(value, indent=1, allow_nan=False) + "\n")
