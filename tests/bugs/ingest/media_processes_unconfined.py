#!/usr/bin/python3
"""K14, SEC-7: the SRT gateway without Landlock, and a file's demultiplexer, must be confined.

A seccomp filter of this script makes Landlock unavailable. A confined process has one more filter.
The control checks the demultiplexer of the SRT publisher instead.
"""

import ctypes
import errno
import re
from pathlib import Path

from harness import run_reproduction, wait_until

ALLOW_ACTION, ERRNO_ACTION = 0x7FFF0000, 0x00050000


def disable_landlock():
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(ALLOW_ACTION))
    call = library.seccomp_syscall_resolve_name(b"landlock_create_ruleset")
    assert library.seccomp_rule_add(context, ERRNO_ACTION | errno.ENOSYS, call, 0) == 0
    assert library.seccomp_load(context) == 0


def count_filters(pid):
    return int(re.search(r"Seccomp_filters:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def find_descendant(pid, argument):
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in path.read_text().split():
            if argument in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                return child
            if descendant := find_descendant(child, argument):
                return descendant
    return None


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.mp4", 3)
    disable_landlock()
    cluster.start(cabinet_count=3)
    node, channel = cluster.nodes[0], cluster.create_channel("srt")
    caller = cluster.start_process(
        ["ffmpeg", *"-v error -re -stream_loop -1 -i".split(), clip, *"-c copy -f mpegts".split(),
         f"srt://{node['host']}:{node['srt_port']}?passphrase={channel['srt_passphrase']}"
         f"&streamid={channel['srt_stream_id']}"])
    publisher = cluster.start_process(
        [cluster.vmesh, "publish", "file", "--key", cluster.create_channel("file")["stream_key"],
         "--input", clip, "--loop", "--dir", cluster.cluster_directory])
    for name in ("srt", "file"):
        wait_until(lambda: cluster.get_last_sequence(name) >= 2, 60, f"three segments of {name}")
    srt_demuxer = find_descendant(node["pid"], "demux")
    pids = [find_descendant(node["pid"], "srt-gateway"), find_descendant(publisher.pid, "demux")]
    are_confined = [count_filters(pid) > count_filters("self")
                    for pid in ([srt_demuxer] if is_control else pids)]
    caller.terminate()
    wait_until(lambda: not Path(f"/proc/{srt_demuxer}").exists(), 30, "the demultiplexer's exit")
    return all(are_confined), "each process is confined", f"{are_confined=}"


run_reproduction(reproduce)
