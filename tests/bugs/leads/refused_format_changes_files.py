#!/usr/bin/python3
"""A node that refuses a `directory` file of a later format version must change no file.

The control gives the later version to the write-ahead log instead.
"""

import ctypes
import hashlib
import struct
import subprocess
import time
from pathlib import Path

from harness import log, run_reproduction


def set_format_version(path, version):
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    compute_checksum.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    data = bytearray(path.read_bytes())
    struct.pack_into("<I", data, 8, version)
    size = 16 + struct.unpack_from("<I", data, 12)[0]
    struct.pack_into("<Q", data, size, compute_checksum(bytes(data), size))
    path.write_bytes(data)


def compute_digests(directory):
    return {
        str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).digest()
        for path in directory.rglob("*")
        if path.is_file()
    }


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.run_command("publish", "final", "--key", key, "--bitrate", "2000000", "--frames", "180")
    time.sleep(2)
    node = cluster.nodes[0]
    cluster.inject_fault("kill", node["id"])
    directory = Path(node["data_directory"])
    # The remainder of a segment write that a crash interrupted.
    segment_path = next(directory.glob("segments/*.seg"))
    Path(f"{segment_path}.tmp").write_bytes(segment_path.read_bytes()[:100])
    for path in directory.glob("wal/*.wal" if is_control else "directory"):
        set_format_version(path, 9)
    before = compute_digests(directory)
    result = subprocess.run(node["argv"], capture_output=True, text=True, timeout=20)
    log(result.stderr.strip())
    after = compute_digests(directory)
    changes = {
        name: "deleted" if name not in after else "changed" if name in before else "created"
        for name in before | after
        if before.get(name) != after.get(name)
    }
    return (
        result.returncode == 1 and not changes,
        "exit status 1, no file changed",
        f"exit status {result.returncode}, changes {changes}",
    )


run_reproduction(reproduce)
