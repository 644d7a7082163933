"""The reference network and silent cabinet losses, in the program's own network namespace."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from measure_video import Cluster

sys.path.append(str(Path(__file__).resolve().parents[1] / "bench"))

from vmesh_bench.cli import enter_network_namespace  # noqa: E402
from vmesh_bench.link_emulator import LinkEmulator, set_loopback_mtu  # noqa: E402
from vmesh_bench.network import Network  # noqa: E402
from vmesh_bench.recorder import Recorder  # noqa: E402

TOPOLOGIES = {
    "loopback": {"mtu": 0, "rtt_ms": 0, "jitter_ms": 0, "loss_pct": 0, "loss_burst_ms": 0},
    "reference": {"mtu": 1500, "rtt_ms": 30, "jitter_ms": 10, "loss_pct": 1, "loss_burst_ms": 0},
}


class EmulatedNetwork:
    def __init__(self, name: str) -> None:
        """Execute the program again in a new namespace. Call before starting any process."""
        enter_network_namespace()
        self._scenario = {"seed": 1, "topology": TOPOLOGIES[name]}
        self._recorder = Recorder(Path("/dev/null"))
        set_loopback_mtu(self._scenario)

    @contextlib.contextmanager
    def impair_links(self, cluster: Cluster) -> Iterator[None]:
        program = cluster.vmesh.with_name("vmesh-link")
        emulator = LinkEmulator(program, cluster.get_processes(), self._scenario, self._recorder)
        try:
            emulator.apply_settings()
            yield
        finally:
            emulator.stop()

    @contextlib.contextmanager
    def cut_cabinet(self, cluster: Cluster, node: Any) -> Iterator[None]:
        """Drop the packets between the cabinet of `node` and all other addresses in the block."""
        processes = cluster.get_processes()
        network = Network(processes, self._recorder, is_fifo=False)
        hosts = [entry["host"] for entry in processes if entry["cabinet"] == node["cabinet"]]
        network.partition("loss", hosts, "both", "all")
        try:
            yield
        finally:
            network.remove("loss")
