"""Checks that overload sheds channels in the order of their priority."""

import bisect
from collections import defaultdict
from collections.abc import Callable, Iterator

from .common import SEGMENT_S, Json
from .history import get_base_name
from .scenario import PRIORITIES
from .timeline import RenditionKey, Timeline, get_refusal_time_s
from .violations import Violation, Violations

# Refusals of one channel that are this close belong to one episode.
MAX_REFUSAL_GAP_S = 2 * SEGMENT_S
# A node has this long to shed the other channels, and its last responses to arrive.
SETTLING_S = 3 * SEGMENT_S


def get_rank(timeline: Timeline, channel: str) -> int:
    return PRIORITIES.index(timeline.history.channels[channel].get("priority", "normal"))


def get_host(record: Json, _: RenditionKey) -> str:
    return str(record["host"])


def list_episodes(times_s: list[float]) -> Iterator[tuple[float, float]]:
    """Yield the first and last time of each series of refusals."""
    start_s = previous_s = times_s[0]
    for time_s in times_s:
        if time_s > previous_s + MAX_REFUSAL_GAP_S:
            yield start_s, previous_s
            start_s = time_s
        previous_s = time_s
    yield start_s, previous_s


def find_inversions(
    timeline: Timeline,
    code: str,
    get_location: Callable[[Json, RenditionKey], str | None],
    services: list[Json],
) -> Violations:
    """Report each of `services` above the lowest rendition that took place while the same location
    refused a playlist of higher priority with `code`."""
    refusals: dict[tuple[str, str], list[float]] = defaultdict(list)
    for item in timeline.history["failure"]:
        if item["request"] == "playlist" and item["code"] == code:
            if location := get_location(item, (item["channel"], get_base_name(item["rendition"]))):
                refusals[location, item["channel"]].append(get_refusal_time_s(item))
    served: dict[str | None, list[tuple[float, RenditionKey]]] = defaultdict(list)
    for item in services:
        rendition = item["channel"], get_base_name(item["rendition"])
        if rendition[1] != timeline.history.channels[rendition[0]]["renditions"][-1]:
            served[get_location(item, rendition)].append((item["time_s"], rendition))
    for (location, channel), times_s in refusals.items():
        for start_s, end_s in list_episodes(sorted(times_s)):
            first, last = (
                bisect.bisect_left(served[location], (time_s,))
                for time_s in (start_s + SETTLING_S, end_s - SEGMENT_S)
            )
            for time_s, other in served[location][first:last]:
                if get_rank(timeline, other[0]) < get_rank(timeline, channel):
                    message = f"{channel} got {code} at {location}, which served {'/'.join(other)}"
                    yield Violation("P29", time_s, f"{message} of a lower priority")
                    break


def check_priorities(timeline: Timeline) -> Violations:
    """P29: no node sheds a channel while it serves or encodes more of one with a lower priority."""
    history = timeline.history
    if len({get_rank(timeline, channel) for channel in history.channels}) < 2:
        return

    def get_encoding_node(record: Json, rendition: RenditionKey) -> str | None:
        is_encoded = rendition[1] != "source"
        return timeline.get_primary(rendition, record["time_s"]) if is_encoded else None

    yield from find_inversions(
        timeline, "rendition_shed", get_encoding_node, history["segment_appended"]
    )
    # The nodes of a fleet's host share an address.
    if history.scenario["topology"]["nodes_per_host"] == 1:
        entries = [item for item in history["entry"] if "host" in item]
        yield from find_inversions(timeline, "overloaded", get_host, entries)


CHECKS = (check_priorities,)
