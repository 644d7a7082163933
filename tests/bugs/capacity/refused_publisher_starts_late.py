#!/usr/bin/python3
"""P7: a publisher that an encoder overload refused must finish in time after the overload."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--encoder-overload", "P7 delay", seeds=[359], control_seed=4))
