#!/usr/bin/python3
"""A channel that nodes still know must not get 404 after etcd was emptied."""

import sys

from harness import check_seeds

if __name__ == "__main__":
    sys.exit(check_seeds("--channel-lifecycle", "update", seeds=[5106], control_seed=5105))
