"""The result type of the checks."""

from collections.abc import Iterator
from typing import NamedTuple

from .history import SegmentKey


class Violation(NamedTuple):
    promise: str  # "P1" to "P22", as in docs/scenarios.md, or "crash".
    time_s: float
    message: str


Violations = Iterator[Violation]


def format_segment(key: SegmentKey) -> str:
    return "/".join(map(str, key))
