#!/usr/bin/python3
"""`vmesh publish` must connect with TLS over a lossless path with a long round trip.

The publisher runs in a second network namespace. Two TUN devices join the namespaces, and this
script delays each IP packet by half the round trip. It needs /dev/net/tun.
"""

import contextlib
import fcntl
import os
import queue
import struct
import subprocess
import threading
import time

from harness import run_reproduction, wait_until

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
ROUND_TRIP_S, CONTROL_ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", 0.32)), 0.18


def create_tun_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def forward_packets(source, target, delay_s):
    packets = queue.Queue()

    def receive_packets():
        with contextlib.suppress(OSError):
            while packet := os.read(source, 65536):
                packets.put((time.monotonic() + delay_s, packet))

    def send_packets():
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            with contextlib.suppress(OSError):
                os.write(target, packet)

    for function in (receive_packets, send_packets):
        threading.Thread(target=function, daemon=True).start()


def create_remote_namespace(cluster, round_trip_s):
    """Return the prefix of a command that runs in the namespace."""
    holder = cluster.start_process(["unshare", "-n", "sleep", "170"])
    path = f"/proc/{holder.pid}/ns/net"
    wait_until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/net"), 5, "the namespace")
    prefix = ["nsenter", f"--net={path}"]
    server, client = create_tun_device("server"), create_tun_device("client")
    subprocess.run(["ip", "link", "set", "client", "netns", str(holder.pid)], check=True)
    for command_prefix, name, address, route in (
        ([], "server", "192.0.2.1", "192.0.2.2/32"),
        (prefix, "client", "192.0.2.2", "127.77.0.0/16"),
    ):
        script = (
            f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet; ip link set {name} up;"
            f"ip address add {address}/32 dev {name}; ip route add {route} dev {name}"
        )
        subprocess.run([*command_prefix, "sh", "-ec", script], check=True)
    forward_packets(server, client, round_trip_s / 2)
    forward_packets(client, server, round_trip_s / 2)
    return prefix


def reproduce(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    prefix = create_remote_namespace(cluster, CONTROL_ROUND_TRIP_S if is_control else ROUND_TRIP_S)
    result = subprocess.run(
        [
            *prefix,
            cluster.vmesh,
            "publish",
            "final",
            "--key",
            key,
            "--bitrate",
            "200000",
            "--frames",
            "180",
            "--https-ca-file",
            cluster.cluster_directory / "https-ca.pem",
            "--node",
            ",".join(f"{node['host']}:{node['ingest_tls_port']}" for node in cluster.nodes),
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=60,
    )
    return (
        result.returncode == 0,
        "exit status 0, 180 frames committed",
        f"exit status {result.returncode} after {result.stdout.count('disconnected')} "
        f"disconnections, {result.stdout.splitlines()[-1]!r}",
    )


run_reproduction(reproduce)
