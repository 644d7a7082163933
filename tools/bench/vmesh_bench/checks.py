"""Runs every check of a history."""

import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from . import audit_checks, liveness_checks, part_checks, priority_checks, safety_checks
from .timeline import Timeline
from .violations import Violation, Violations

MIN_PARALLEL_SEGMENT_COUNT = 50_000
# Each process copies the pages of the records that it reads.
MAX_PROCESS_COUNT = 6

# Forked processes inherit these, so that no history is serialized.
bound_checks: list[Callable[[], Violations]] = []


def run_check(index: int) -> list[Violation]:
    return list(bound_checks[index]())


def find_violations(timeline: Timeline) -> list[Violation]:
    """Return them in time order."""
    modules = audit_checks, liveness_checks, part_checks, priority_checks
    bound_checks[:] = [partial(check, timeline) for item in modules for check in item.CHECKS]
    bound_checks.extend(partial(check, timeline.history) for check in safety_checks.CHECKS)
    indexes = range(len(bound_checks))
    if len(timeline.history["segment"]) < MIN_PARALLEL_SEGMENT_COUNT:
        results = list(map(run_check, indexes))
    else:
        process_count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor:
            results = list(executor.map(run_check, indexes))
    bound_checks.clear()
    return sorted((item for items in results for item in items), key=lambda item: item.time_s)
