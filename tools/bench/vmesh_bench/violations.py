"""The result type of the checks."""

from collections.abc import Iterator
from typing import NamedTuple

from .history import SegmentKey


class Violation(NamedTuple):
    promise: str  # "P1" to "P28", as in docs/guarantees.md, or "crash".
    time_s: float
    message: str
    is_proven: bool = True  # False if only the missing logs of the nodes could tell.


Violations = Iterator[Violation]


def format_segment(key: SegmentKey) -> str:
    return "/".join(map(str, key))
