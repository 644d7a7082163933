#!/usr/bin/python3
"""One unreadable segment file must not keep a node's other segments from being copied.

One replica's disk is lost. Segment 6 then cannot be read at the two others; in the control, at one.
A symbolic link to itself makes each open fail, as an I/O error does.
"""

import re
import shutil
import time
from pathlib import Path

from harness import log, run_reproduction, wait_until

UNREADABLE_SEQUENCE = 6


def list_files(node):
    """Return the files of the rendition 360p, which is log 2, by segment number."""
    matches = (
        (re.fullmatch(r"\w+-0*2-(\d+)\.seg", path.name), path)
        for path in Path(node["data_directory"]).glob("segments/*")
    )
    return {int(match[1]): path for match, path in matches if match}


def reproduce(cluster, is_control):
    cluster.start()
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 480)
    time.sleep(2)
    replicas = [cluster.get_node(node_id) for node_id in cluster.get_channel("final")["replicas"]]
    empty_node, *peers = replicas
    cluster.inject_fault("power-loss", empty_node["id"])
    shutil.rmtree(empty_node["data_directory"])
    for node in peers[:1] if is_control else peers:
        path = list_files(node)[UNREADABLE_SEQUENCE]
        path.unlink()
        path.symlink_to(path.name)
    cluster.inject_fault("heal", empty_node["id"])
    expected = set(range(8)) - {UNREADABLE_SEQUENCE}
    wait_until(lambda: expected <= set(list_files(empty_node)), 125)
    log(f"problems={cluster.get_channel('final')['problems']}")
    return (
        expected <= set(list_files(empty_node)),
        f"the empty disk gets {sorted(expected)}",
        sorted(list_files(empty_node)),
    )


run_reproduction(reproduce)
