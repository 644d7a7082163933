"""Delay, jitter and loss of real packets between the cluster's processes.

nftables diverts those packets from the loopback interface, after its token buckets, to tap
devices. One vmesh-link process per tap writes them back when they are due.
"""

import contextlib
import fcntl
import json
import os
import socket
import struct
import subprocess
import threading
from collections.abc import Iterable
from pathlib import Path

from .commands import run_command
from .common import BenchError, Json
from .network import format_set
from .recorder import Recorder
from .schedule import create_random

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x0002, 0x1000, 0x4000
# Without segmentation offloads, the kernel splits a TCP or UDP batch before the tap.
TUN_F_CSUM = 0x01
TAP_ADDRESS = "02:00:00:00:00:01"  # link/main.cc addresses each frame to it.
TAP_QUEUE_PACKETS = 30_000
MAX_TAP_MTU = 65_520
CORES_PER_PROCESS = 4


def open_tap(name: str, mtu: int) -> int:
    """Return a non-blocking descriptor. The device exists until it is closed."""
    try:
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    except OSError as error:
        raise BenchError(f"delay, jitter and loss need /dev/net/tun: {error.strerror}") from error
    flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM)
    options = f"address {TAP_ADDRESS} mtu {mtu} txqueuelen {TAP_QUEUE_PACKETS} up"
    run_command(["ip", "link", "set", name, *options.split()])
    # The packets return with loopback addresses.
    for key, value in (("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)):
        for interface in ("all", name):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/{key}").write_text(str(value))
    return descriptor


def count_tap_drops(name: str) -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    fields = next(line for line in lines if line.split()[0] == f"{name}:").split()
    return int(fields[12])  # The column "drop" of "Transmit".


def set_loopback_mtu(scenario: Json) -> None:
    """Call before any connection opens: each negotiates its segment size once."""
    run_command(["ip", "link", "set", "lo", "mtu", str(scenario["topology"]["mtu"] or MAX_TAP_MTU)])


class LinkEmulator:
    """Thread-safe. Starts its processes when the first packet needs them."""

    def __init__(
        self, program: Path, processes: Iterable[Json], scenario: Json, recorder: Recorder
    ) -> None:
        self._program, self._scenario, self._recorder = program, scenario, recorder
        self._cabinets = {process["host"]: process["cabinet"] for process in processes}
        self._impairs_cabinets = any(
            scenario["topology"][key] for key in ("rtt_ms", "jitter_ms", "loss_pct")
        )
        self._lock = threading.Lock()
        self._extra_delays_ms: dict[str, dict[str, float]] = {}  # Owner, host, delay.
        self._diverted_hosts: set[str] = set()  # Also to their own cabinet.
        self._children: dict[str, subprocess.Popen[str]] = {}  # By the name of the tap.

    def set_extra_delay(self, owner: str, hosts: list[str], delay_ms: float) -> None:
        """Delay all that `hosts` send to the cluster's processes, until `owner` sets 0."""
        if delay_ms or owner in self._extra_delays_ms:
            with self._lock:
                self._extra_delays_ms[owner] = dict.fromkeys(hosts, delay_ms)
                # They stay diverted afterwards, so that no packet passes a delayed one.
                self._diverted_hosts.update(hosts)
            self.apply_settings()

    def apply_settings(self) -> None:
        with self._lock:
            if not self._impairs_cabinets and not self._diverted_hosts:
                return
            if not self._children:
                self._start_children()
            line = json.dumps(self._create_settings()) + "\n"
            for name, child in self._children.items():
                assert child.stdin and child.stdout
                child.stdin.write(line)
                child.stdin.flush()
                if not child.stdout.readline():
                    raise BenchError(f"vmesh-link of {name} exited with {child.wait()}")
            run_command(["nft", "-f", "-"], self._format_ruleset())

    def stop(self) -> None:
        """Stop diverting packets, and record the counters of each process."""
        if self._children:
            run_command(["nft", "-f", "-"], "table netdev link\ndelete table netdev link\n")
        for name, child in self._children.items():
            drop_count = count_tap_drops(name) if child.poll() is None else 0
            output = child.communicate()[0]
            if child.returncode != 0:
                self._recorder.record_invalid(f"vmesh-link exited with {child.returncode}")
                continue
            counters = json.loads(output)
            counters["overflow_count"] += drop_count
            self._recorder.write_record("link_emulator", **counters)

    def _start_children(self) -> None:
        self._recorder.record_emulation(
            "delay, jitter and loss: vmesh-link, on IP packets between the cluster's addresses, "
            "without reordering; not to clients, nor between etcd members"
        )
        generator = create_random(self._scenario, "links")
        for index in range(max(1, len(os.sched_getaffinity(0)) // CORES_PER_PROCESS)):
            name = f"link{index}"
            descriptor = open_tap(name, self._scenario["topology"]["mtu"] or MAX_TAP_MTU)
            with open(descriptor, "rb"):
                self._children[name] = subprocess.Popen(
                    [self._program, str(descriptor), str(generator.getrandbits(63))],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    text=True,
                    pass_fds=[descriptor],
                    start_new_session=True,
                )
            # A wire does not wait for a core. This needs privileges.
            with contextlib.suppress(OSError):
                os.sched_setscheduler(self._children[name].pid, os.SCHED_FIFO, os.sched_param(1))

    def _create_settings(self) -> Json:
        topology, cabinets = self._scenario["topology"], sorted(set(self._cabinets.values()))
        delays_ms = self._extra_delays_ms.values()
        return {
            "delay_s": topology["rtt_ms"] / 2e3,
            "jitter_s": topology["jitter_ms"] / 2e3,
            "loss_fraction": topology["loss_pct"] / 100,
            "mean_burst_s": topology["loss_burst_ms"] / 1e3,
            "hosts": {
                host: {
                    "cabinet": cabinets.index(cabinet),
                    "extra_delay_s": sum(item.get(host, 0) for item in delays_ms) / 1e3,
                }
                for host, cabinet in self._cabinets.items()
            },
        }

    def _format_ruleset(self) -> str:
        # One process gets all packets of a sender, because a burst of loss affects them together.
        names = list(self._children)
        taps = (
            f"{host} : {socket.if_nametoindex(names[index % len(names)])}"
            for index, host in enumerate(self._cabinets)
        )
        divert = f"fwd to ip saddr map {format_set(taps)}"
        rules = [f"ip daddr != {format_set(self._cabinets)} accept"]
        if self._diverted_hosts:
            rules.append(f"ip saddr {format_set(self._diverted_hosts)} {divert}")
        if self._impairs_cabinets:
            members: dict[str, list[str]] = {}
            for host, cabinet in self._cabinets.items():
                members.setdefault(cabinet, []).append(host)
            local_pairs = (
                f"{source} . {destination}"
                for hosts in members.values()
                for source in hosts
                for destination in hosts
            )
            rules.append(f"ip saddr . ip daddr != {format_set(local_pairs)} {divert}")
        chain = "type filter hook ingress device lo priority 0\n" + "\n".join(rules)
        table = "table netdev link"
        return f"{table}\nflush {table}\n{table} {{\nchain divert {{\n{chain}\n}}\n}}\n"
