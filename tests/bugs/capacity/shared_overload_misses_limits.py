#!/usr/bin/python3
"""The scenarios' limits must hold at three times a shared link's or CPU quota's capacity."""

import sys

from harness import check_scenarios

if __name__ == "__main__":
    names = ["shared_uplink", "shared_packets", "shared_cpu"]
    sys.exit(check_scenarios([f"overload_{name}.json" for name in names]))
