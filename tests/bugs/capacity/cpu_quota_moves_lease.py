#!/usr/bin/python3
"""P18: a CPU quota that all nodes have must move no lease for lack of progress."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--cpu-quota", "P18", seeds=[93], control_seed=1))
