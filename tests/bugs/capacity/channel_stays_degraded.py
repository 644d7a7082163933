#!/usr/bin/python3
"""P32: a channel in full service must get channel.recovered."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--jobs=1", "P32 delay", seeds=[5137], control_seed=5136))
