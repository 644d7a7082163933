"""The first generator resolves each fault's role, and the other hosts read which processes hold it.

Each host still takes the kind and the time of a fault from its own copy of the scenario.
"""

import random
import time
import zlib

from ..cluster import Cluster
from ..common import BenchError, Json
from ..schedule import Channel
from ..targets import TargetResolver
from .datagrams import Address, poll_server

# A host that learns a target after the onset applies the fault late, which the merge reports.
MAX_LATENESS_S = 10


def get_resolve_lead_s(host_count: int) -> float:
    """Leaves time for a failed query of an overloaded cluster, and for lost datagrams."""
    return 5 + host_count / 120


def create_key(occurrence: str) -> bytes:
    return zlib.crc32(occurrence.encode()).to_bytes(4)


class TargetBoard:
    """Holds each occurrence's targets as one bit per process, which fits in a datagram."""

    def __init__(self, cluster: Cluster) -> None:
        self._process_ids = list(cluster.processes)
        self._bitmaps: dict[bytes, bytes] = {}

    def publish_targets(self, occurrence: str, targets: list[str]) -> None:
        target_set = set(targets)
        bits = sum(1 << i for i, item in enumerate(self._process_ids) if item in target_set)
        self._bitmaps[create_key(occurrence)] = bits.to_bytes(len(self._process_ids) // 8 + 1)

    def answer_request(self, key: bytes) -> bytes | None:
        return self._bitmaps.get(key)

    def fetch_targets(self, address: Address, occurrence: str, timeout_s: float) -> list[str]:
        deadline = time.monotonic() + timeout_s
        replies = poll_server(address, lambda: create_key(occurrence))
        while not (bitmap := next(replies)):
            if time.monotonic() > deadline:
                raise BenchError(f"{address[0]} has not resolved its target in {timeout_s:.0f} s")
        bits = int.from_bytes(bitmap)
        return [item for index, item in enumerate(self._process_ids) if bits >> index & 1]


class SharedResolver:
    def __init__(
        self, board: TargetBoard, address: Address, host_count: int, own: TargetResolver | None
    ) -> None:
        """Only the host that serves `board` at `address` has its `own` resolver."""
        self.lead_s = get_resolve_lead_s(host_count)
        self._board, self._address, self._own = board, address, own

    def resolve_target(
        self,
        occurrence: str,
        target: Json,
        channel: Channel | None,
        generator: random.Random,
        excluded: set[str],
    ) -> list[str]:
        if not self._own:
            return self._board.fetch_targets(
                self._address, occurrence, self.lead_s + MAX_LATENESS_S
            )
        targets = self._own.resolve_target(occurrence, target, channel, generator, excluded)
        self._board.publish_targets(occurrence, targets)
        return targets
