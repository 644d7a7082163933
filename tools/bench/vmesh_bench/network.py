"""Drops and rate limits on the loopback interface of the run's own network namespace."""

import os
import threading
from collections.abc import Iterable

from .commands import run_command
from .common import BenchError, Json
from .plan import CLIENT_ADDRESSES
from .recorder import Recorder

# No fault applies to the runner's admin requests.
RUNNER_ADDRESS = "127.250.0.1"
UNLIMITED_MBPS = 400_000
MARKED_PRIORITY, DEFAULT_PRIORITY = 1, 2


def format_set(hosts: Iterable[str]) -> str:
    return "{" + ",".join(sorted(set(hosts))) + "}"


def format_loss(loss_pct: float) -> str:
    return f"numgen random mod 1000001 < {round(loss_pct * 1e4)} drop"


def steer_flows_to_cpus() -> bool:
    """Make one CPU receive all packets of a flow. Return False if the kernel does not allow it.

    Any CPU may run the token bucket, which reorders packets. If the last packet of a handshake and
    the request then arrive on two CPUs at once, the kernel can reset the connection.
    """
    mask = sum(1 << cpu for cpu in os.sched_getaffinity(0))
    words = mask.to_bytes(4 * ((mask.bit_length() + 31) // 32), "big").hex(",", 4)
    # Only a new mount of sysfs shows the interfaces of this network namespace.
    script = f"mount -t sysfs sysfs /sys && echo {words} > /sys/class/net/lo/queues/rx-0/rps_cpus"
    try:
        run_command(["unshare", "--mount", "sh", "-c", script])
    except BenchError:
        return False
    return True


class Network:
    """Thread-safe. Each change replaces the whole rule set atomically."""

    def __init__(self, processes: Iterable[Json], recorder: Recorder, is_fifo: bool) -> None:
        """With `is_fifo`, a capped uplink ignores the DSCP of its packets."""
        self._processes, self._is_fifo = list(processes), is_fifo
        self._recorder = recorder
        self._lock = threading.Lock()
        self._rules: dict[str, list[str]] = {}
        self._rates_mbps: dict[str, dict[str, float]] = {}  # Owner, host, rate.
        self._class_numbers: dict[str, int] = {}
        self._has_htb: bool | None = None
        self._first_hosts: dict[str, str] = {}  # By host: the one whose token bucket it shares.
        self._min_packet_bytes = 0

    def partition(self, owner: str, hosts: list[str], direction: str, peers: str) -> None:
        roles = {"nodes": ["node"], "coordinator": ["controller", "etcd"]}.get(peers, [])
        others = [process["host"] for process in self._processes if process["role"] in roles]
        outside = {"all": "0.0.0.0/0", "clients": CLIENT_ADDRESSES}.get(peers) or format_set(others)
        inside = format_set(hosts)
        rules = []
        if direction != "in":
            rules.append(f"ip saddr {inside} ip daddr != {inside} ip daddr {outside} drop")
        if direction != "out":
            rules.append(f"ip daddr {inside} ip saddr != {inside} ip saddr {outside} drop")
        self._update(owner, rules, {})

    def impair_uplinks(
        self, owner: str, hosts: list[str], loss_pct: float, mbps: float | None
    ) -> None:
        rules = [f"ip saddr {format_set(hosts)} {format_loss(loss_pct)}"] if loss_pct else []
        self._update(owner, rules, dict.fromkeys(hosts, mbps) if mbps else {})

    def share_uplinks(
        self, groups: list[list[str]], mbps: float, min_packet_bytes: int = 0
    ) -> None:
        """Give each group of hosts one token bucket, which packets within the group bypass.

        A smaller packet costs `min_packet_bytes`."""
        self._first_hosts = {host: hosts[0] for hosts in groups for host in hosts}
        self._min_packet_bytes = min_packet_bytes
        self.impair_uplinks("shared_uplinks", list(self._first_hosts), 0, mbps)
        if not self._has_htb:
            raise BenchError("a shared uplink needs the kernel's HTB queueing discipline")

    def remove(self, owner: str) -> None:
        if owner in self._rules:
            self._update(owner, [], {})

    def _update(self, owner: str, rules: list[str], rates_mbps: dict[str, float]) -> None:
        with self._lock:
            changed_hosts = {*self._rates_mbps.get(owner, {}), *rates_mbps}
            self._rules[owner], self._rates_mbps[owner] = rules, rates_mbps
            if changed_hosts:
                self._update_classes(changed_hosts)
            run_command(["nft", "-f", "-"], self._format_ruleset())

    def _get_rates(self) -> dict[str, float]:
        lowest: dict[str, float] = {}
        for rates in self._rates_mbps.values():
            for host, rate in rates.items():
                lowest[host] = min(rate, lowest.get(host, rate))
        return lowest

    def _update_classes(self, hosts: set[str]) -> None:
        """Give each of `hosts` a token bucket, with queues for marked and unmarked packets."""
        if self._has_htb is None:
            try:
                run_command("tc qdisc add dev lo root handle 1: htb direct_qlen 100000".split())
                self._has_htb = True
                queue = "one FIFO queue" if self._is_fifo else "priority for packets with a DSCP"
                self._recorder.record_emulation(f"uplink rate: an HTB token bucket with {queue}")
                if not steer_flows_to_cpus():
                    self._recorder.record_emulation("uplink rate: packets can be reordered")
            except BenchError:
                self._has_htb = False
                self._recorder.record_emulation("uplink rate: an nftables policer, with no queue")
        if not self._has_htb:
            return
        rates, lines = self._get_rates(), []
        for host in sorted({self._first_hosts.get(item, item) for item in hosts}):
            number = self._class_numbers.setdefault(host, 3 * len(self._class_numbers) + 1)
            kbps = max(8, round(rates.get(host, UNLIMITED_MBPS) * 1e3))
            burst = min(max(kbps * 125 // 200, 70_000), 1 << 24)  # 5 ms, and one whole packet.
            ceiling = f"ceil {kbps}kbit cburst {burst} quantum 65536 mpu {self._min_packet_bytes}"
            lines.append(
                f"class replace dev lo parent 1: classid 1:{number:x} htb rate {kbps}kbit "
                f"burst {burst} {ceiling}\n"
            )
            # The queues have next to no rate of their own, and borrow in order of priority.
            lines += [
                f"class replace dev lo parent 1:{number:x} classid 1:{number + priority:x} htb "
                f"rate 8kbit burst 1600 prio {priority} {ceiling}\n"
                for priority in (MARKED_PRIORITY, DEFAULT_PRIORITY)
            ]
        run_command(["tc", "-batch", "-"], "".join(lines))

    def _format_classifier(self, hosts: Iterable[str], priority: int) -> str:
        numbers = {host: self._class_numbers[self._first_hosts.get(host, host)] for host in hosts}
        classes = (f"{host} : 1:{number + priority:x}" for host, number in numbers.items())
        return f"meta priority set ip saddr map {format_set(classes)}"

    def _format_ruleset(self) -> str:
        # Dropping on input hides the drop from the sender; on output, send() would fail.
        input_rules = [f"ip {field} {RUNNER_ADDRESS} accept" for field in ("saddr", "daddr")]
        input_rules += [rule for rules in self._rules.values() for rule in rules]
        output_rules = [f"ip daddr {RUNNER_ADDRESS} accept"]
        if shared := self._first_hosts:
            pairs = (f"{a} . {b}" for a in shared for b in shared if shared[a] == shared[b])
            output_rules.append(f"ip saddr . ip daddr {format_set(pairs)} accept")
        rates = self._get_rates()
        if rates and self._has_htb:
            output_rules.append(self._format_classifier(rates, DEFAULT_PRIORITY))
            if not self._is_fifo:
                classifier = self._format_classifier(rates, MARKED_PRIORITY)
                output_rules.append(f"ip dscp != 0 {classifier}")
        else:
            input_rules += [
                f"ip saddr {host} limit rate over {round(mbps * 125_000)} bytes/second drop"
                for host, mbps in rates.items()
            ]
        chains = [
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n" + "\n".join(rules) + "\n}\n"
            for hook, rules in (("input", input_rules), ("output", output_rules))
        ]
        return "table ip bench\nflush table ip bench\ntable ip bench {\n" + "".join(chains) + "}\n"
