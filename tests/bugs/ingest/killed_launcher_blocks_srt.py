#!/usr/bin/python3
"""SRT-1, SRT-5: without Landlock, SRT must recover from the death of the gateway's launcher.

A seccomp filter of this script makes Landlock unavailable. The launcher is killed between two
sessions, and the encoder reconnects every second. The control kills the gateway instead.
Then the new launcher is killed during another channel's session, which must continue too.
"""

import ctypes
import errno
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import run_reproduction, wait_until

ALLOW_ACTION, ERRNO_ACTION = 0x7FFF0000, 0x00050000
TIMEOUT_S = 50


def disable_landlock():
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(ALLOW_ACTION))
    call = library.seccomp_syscall_resolve_name(b"landlock_create_ruleset")
    assert library.seccomp_rule_add(context, ERRNO_ACTION | errno.ENOSYS, call, 0) == 0
    assert library.seccomp_load(context) == 0


def find_gateway_child(pid):
    """The launcher is a fork of the gateway, so it has the same arguments."""
    return next(int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()
                if "srt-gateway" in Path(f"/proc/{child}/cmdline").read_text())


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.ts", 4)
    disable_landlock()
    cluster.start(cabinet_count=3)
    node = cluster.nodes[0]

    def create_command(name, loop_count):
        channel = cluster.create_channel(name)
        url = (f"srt://{node['host']}:{node['srt_port']}?passphrase={channel['srt_passphrase']}"
               f"&connect_timeout=10000&streamid={channel['srt_stream_id']}")
        return [*f"ffmpeg -nostdin -v quiet -re -stream_loop {loop_count} -i".split(), str(clip),
                *"-c copy -f mpegts".split(), url]

    command = create_command("final", 0)

    def publish_after(sequence):
        subprocess.run(command, timeout=30)
        time.sleep(1)
        return cluster.get_last_sequence("final") > sequence

    wait_until(lambda: publish_after(0), 30, "two segments")
    time.sleep(3)
    sequence = cluster.get_last_sequence("final")
    gateway_pid = find_gateway_child(node["pid"])
    os.kill(gateway_pid if is_control else find_gateway_child(gateway_pid), signal.SIGKILL)
    holds = bool(wait_until(lambda: publish_after(sequence), TIMEOUT_S))
    if holds and not is_control:
        encoder = cluster.start_process(create_command("other", 100))
        wait_until(lambda: cluster.get_last_sequence("other") >= 0, 30, "a segment of other")
        sequence = cluster.get_last_sequence("final")
        os.kill(find_gateway_child(find_gateway_child(node["pid"])), signal.SIGKILL)
        holds = bool(wait_until(lambda: publish_after(sequence), TIMEOUT_S))
        if encoder.poll() is not None or cluster.get_channel("other").get("last_end"):
            return False, "the other session continues", "its end"
    got = "a segment" if holds else f"none, {cluster.get_channel('final').get('last_refusal')}"
    return holds, f"a new segment within {TIMEOUT_S} s", got


run_reproduction(reproduce)
