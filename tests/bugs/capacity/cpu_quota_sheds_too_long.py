#!/usr/bin/python3
"""P15: nothing may be shed 15 s after a tight CPU quota has been raised."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--cpu-quota", "P15", seeds=[271, 297], control_seed=1))
