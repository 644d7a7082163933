#!/usr/bin/python3
"""P9: a lease holder whose own link is slow must release its lease in time."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    seeds = [639, 645, 653, 730, 1069]
    sys.exit(check_seeds("--degraded-link", "P9", seeds, control_seed=1))
