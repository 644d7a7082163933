"""The runner's clock and its part of the history."""

import json
import threading
import time
from pathlib import Path
from typing import Any


class Recorder:
    """Thread-safe. Times are seconds since the start of load."""

    def __init__(self, path: Path) -> None:
        self.stop_event = threading.Event()
        self.start_monotonic_s = time.monotonic()
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._emulations: set[str] = set()

    def set_start_time(self, start_unix_s: float) -> None:
        self.start_monotonic_s = time.monotonic() + start_unix_s - time.time()

    def get_time(self) -> float:
        return time.monotonic() - self.start_monotonic_s

    def wait_until(self, time_s: float) -> bool:
        """Return False if the run stops first."""
        return not self.stop_event.wait(max(0.0, time_s - self.get_time()))

    def write_record(self, record_type: str, **fields: Any) -> None:
        line = json.dumps({"type": record_type, "time_s": self.get_time(), **fields})
        with self._lock:
            self._file.write(line + "\n")

    def record_emulation(self, description: str) -> None:
        if description not in self._emulations:
            self._emulations.add(description)
            self.write_record("emulation", description=description)

    def record_invalid(self, reason: str) -> None:
        self.write_record("invalid", reason=reason)
