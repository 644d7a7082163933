"""Lets all hosts continue at one instant, and measures their clock offsets.

One host counts arrivals, and answers each datagram with its time. No clock is ever set.
"""

import contextlib
import math
import random
import socket
import struct
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ..common import BenchError

# The barrier's number, the host's index, and the host's monotonic time.
REQUEST = struct.Struct("!IId")
# The request, the server's time, the release time or NaN, and the lowest missing host index.
REPLY = struct.Struct("!IIdddI")
POLL_INTERVAL_S = 0.2
Address = tuple[str, int]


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
    def __init__(self, server: socket.socket, host_count: int) -> None:
        self._socket, self._host_count = server, host_count
        self._epoch_s = time.time() - time.monotonic()
        self._missing: dict[int, set[int]] = defaultdict(lambda: set(range(host_count)))
        self._release_times_s: dict[int, float] = {}
        self.stop_event = threading.Event()

    def answer_requests(self) -> None:
        while not self.stop_event.is_set():
            with contextlib.suppress(OSError, struct.error):
                data, address = self._socket.recvfrom(REQUEST.size + 1)
                number, host_index, host_time_s = REQUEST.unpack(data)
                time_s, missing = self._epoch_s + time.monotonic(), self._missing[number]
                missing.discard(host_index)
                if not missing:
                    release_s = time_s + get_release_delay_s(self._host_count)
                    self._release_times_s.setdefault(number, release_s)
                times_s = host_time_s, time_s, self._release_times_s.get(number, math.nan)
                reply = REPLY.pack(number, host_index, *times_s, min(missing, default=0))
                self._socket.sendto(reply, address)


@contextlib.contextmanager
def serve_barriers(address: Address, host_count: int) -> Iterator[None]:
    with socket.socket(type=socket.SOCK_DGRAM) as server_socket:
        server_socket.bind(address)
        server_socket.settimeout(POLL_INTERVAL_S)
        server = BarrierServer(server_socket, host_count)
        thread = threading.Thread(target=server.answer_requests, daemon=True)
        thread.start()
        try:
            yield
        finally:
            server.stop_event.set()
            thread.join()


def wait_for_hosts(
    address: Address, number: int, host_index: int, timeout_s: float, lead_s: float = 0
) -> Release:
    """Return `lead_s` before the release of barrier `number`, or as soon as it is known."""
    deadline = time.monotonic() + timeout_s
    error_s, offset_s, release_s = math.inf, 0.0, math.nan
    problem = f"{address[0]} does not answer at UDP port {address[1]}"
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(POLL_INTERVAL_S)
        while math.isnan(release_s) or time.monotonic() < release_s - offset_s - lead_s:
            if math.isnan(release_s) and time.monotonic() > deadline:
                raise BenchError(f"no release of barrier {number} in {timeout_s} s: {problem}")
            with contextlib.suppress(OSError, struct.error):
                client.sendto(REQUEST.pack(number, host_index, time.monotonic()), address)
                *_, sent_s, server_s, reply_release_s, missing = REPLY.unpack(client.recv(64))
                problem = f"host {missing} has not arrived"
                if (half_trip_s := (time.monotonic() - sent_s) / 2) < error_s:
                    error_s, offset_s = half_trip_s, server_s - sent_s - half_trip_s
                if not math.isnan(reply_release_s):
                    release_s = reply_release_s
            time.sleep(random.uniform(0, POLL_INTERVAL_S))
    return Release(release_s, offset_s, error_s)
