#!/usr/bin/python3
"""P15: full service must return within 15 s of an overload of shared hosts. It has no control."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--shared-bottleneck", "P15", seeds=range(1, 13)))
