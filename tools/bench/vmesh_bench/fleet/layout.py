"""Which processes run on which host, at which ports. Every host derives the same layout."""

import socket
from dataclasses import dataclass

from ..common import BenchError, Json

# The ports of a host's node number N are FIRST_NODE_PORT + 100 * index + N.
NODE_PORT_NAMES = (
    "http_port",
    "https_port",
    "ingest_port",
    "ingest_tls_port",
    "rtmp_port",
    "rtmps_port",
    "srt_port",
    "admin_port",
    "peer_port",
    "delivery_port",
)
FIRST_NODE_PORT = 8000
CONTROLLER_PORTS = {"peer_port": 7100, "admin_port": 7101}
ETCD_PORTS = {"client_port": 2379, "peer_port": 2380}
BARRIER_PORT, TARGET_PORT = 7200, 7201
ETCD_MEMBER_COUNT = 3


@dataclass(frozen=True)
class Server:
    """A host that runs some nodes of one cabinet."""

    cabinet_index: int
    slots: range
    is_last_in_cabinet: bool


class Layout:
    """Servers have the first host indexes, and generators the last."""

    def __init__(self, scenario: Json) -> None:
        self._topology = topology = scenario["topology"]
        step = topology["nodes_per_host"]
        self.servers = [
            Server(index, range(first, min(first + step, size)), first + step >= size)
            for index, size in enumerate(topology["cabinets"])
            for first in range(0, size, step)
        ]
        self.generator_count: int = max(1, topology["load_generator_vms"])
        self.host_count = len(self.servers) + self.generator_count

    def describe_hosts(self) -> str:
        server_count = len(self.servers)
        return (
            f"{self.host_count} hosts: servers 0 to {server_count - 1}, "
            f"generators {server_count} to {self.host_count - 1}"
        )

    def resolve_addresses(self, host_prefix: str) -> list[str]:
        addresses = []
        for index in range(self.host_count):
            try:
                addresses.append(socket.gethostbyname(f"{host_prefix}{index}"))
            except OSError as error:
                message = f"cannot resolve {host_prefix}{index}: {error}"
                raise BenchError(f"{message}; expected {self.describe_hosts()}") from error
        if len(set(addresses)) < len(addresses):
            raise BenchError(f"--host-prefix={host_prefix}: two hosts have the same address")
        return addresses

    def list_processes(self, addresses: list[str]) -> list[Json]:
        """Return the entries of cluster.json."""
        processes = []
        for server, address in zip(self.servers, addresses):
            cabinet = f"c{server.cabinet_index + 1}"
            common = {"cabinet": cabinet, "host": address}
            domains = {
                name: f"{name[0]}{numbers[server.cabinet_index]}"
                for name in ("zone", "region")
                if (numbers := self._topology[f"{name}s"])
            }
            for number, slot in enumerate(server.slots):
                node = {"id": f"{cabinet}-n{slot + 1}", "role": "node", "slot": slot}
                ports = {
                    name: FIRST_NODE_PORT + 100 * index + number
                    for index, name in enumerate(NODE_PORT_NAMES)
                }
                processes.append({**node, **common, **domains, **ports})
            if server.slots.start == 0:
                controller = {"id": f"{cabinet}-controller", "role": "controller"}
                processes.append({**controller, **common, **CONTROLLER_PORTS})
            if server.is_last_in_cabinet and server.cabinet_index < ETCD_MEMBER_COUNT:
                processes.append({"id": f"{cabinet}-etcd", "role": "etcd", **common, **ETCD_PORTS})
        return processes


def list_ports(process: Json) -> list[int]:
    return [value for key, value in process.items() if key.endswith("_port")]
