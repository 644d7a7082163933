#!/usr/bin/python3
"""CLI-5: after `channel delete` succeeds, the channel's key must not publish.

Two replicas, one of them the ingest node, reach only each other. The control isolates only one.
"""

from harness import run_reproduction
from key_revocation import check_revocation


def reproduce(cluster, is_control):
    return check_revocation(cluster, is_control, "delete")


run_reproduction(reproduce)
