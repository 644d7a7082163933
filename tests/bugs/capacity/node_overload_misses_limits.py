#!/usr/bin/python3
"""The scenarios' limits must hold at three times a node's capacity, with a cabinet loss."""

import sys

from harness import check_scenarios

if __name__ == "__main__":
    names = ["uplink", "priority", "viewer_cpu", "handshakes", "relay_cpu"]
    sys.exit(check_scenarios([f"overload_{name}.json" for name in names]))
