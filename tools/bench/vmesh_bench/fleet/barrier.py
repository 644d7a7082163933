"""Lets all hosts continue at one instant, and measures their clock offsets.

One host counts arrivals, and answers each datagram with its time. No clock is ever set.
"""

import math
import struct
import time
from collections import defaultdict
from dataclasses import dataclass

from ..common import BenchError
from .datagrams import Address, poll_server

# The barrier's number, the host's index, and the host's monotonic time.
REQUEST = struct.Struct("!IId")
# The request, the server's time, the release time or NaN, and the lowest missing host index.
REPLY = struct.Struct("!IIdddI")


@dataclass(frozen=True)
class Release:
    reference_time_s: float  # Unix time on the server's clock, equal on all hosts.
    clock_offset_s: float  # The server's clock minus this host's monotonic clock.
    clock_error_s: float  # Half of the shortest round trip, which bounds the offset's error.

    def get_monotonic_time(self) -> float:
        return self.reference_time_s - self.clock_offset_s


def get_release_delay_s(host_count: int) -> float:
    """Every host must learn of a release before it, despite loss, and start its processes."""
    return 2 + host_count / 50


class BarrierServer:
    def __init__(self, host_count: int) -> None:
        self._host_count = host_count
        self._epoch_s = time.time() - time.monotonic()
        self._missing: dict[int, set[int]] = defaultdict(lambda: set(range(host_count)))
        self._release_times_s: dict[int, float] = {}

    def answer_request(self, request: bytes) -> bytes | None:
        if len(request) != REQUEST.size:
            return None
        number, host_index, host_time_s = REQUEST.unpack(request)
        time_s, missing = self._epoch_s + time.monotonic(), self._missing[number]
        missing.discard(host_index)
        if not missing:
            self._release_times_s.setdefault(number, time_s + get_release_delay_s(self._host_count))
        times_s = host_time_s, time_s, self._release_times_s.get(number, math.nan)
        return REPLY.pack(number, host_index, *times_s, min(missing, default=0))


def wait_for_hosts(
    address: Address, number: int, host_index: int, timeout_s: float, lead_s: float = 0
) -> Release:
    """Return `lead_s` before the release of barrier `number`, or as soon as it is known."""
    deadline = time.monotonic() + timeout_s
    error_s, offset_s, release_s = math.inf, 0.0, math.nan
    problem = f"{address[0]} does not answer at UDP port {address[1]}"
    replies = poll_server(address, lambda: REQUEST.pack(number, host_index, time.monotonic()))
    while math.isnan(release_s) or time.monotonic() < release_s - offset_s - lead_s:
        if math.isnan(release_s) and time.monotonic() > deadline:
            raise BenchError(f"no release of barrier {number} in {timeout_s} s: {problem}")
        if len(reply := next(replies)) != REPLY.size:
            continue
        *_, sent_s, server_s, reply_release_s, missing = REPLY.unpack(reply)
        problem = f"host {missing} has not arrived"
        if (half_trip_s := (time.monotonic() - sent_s) / 2) < error_s:
            error_s, offset_s = half_trip_s, server_s - sent_s - half_trip_s
        if not math.isnan(reply_release_s):
            release_s = reply_release_s
    return Release(release_s, offset_s, error_s)
