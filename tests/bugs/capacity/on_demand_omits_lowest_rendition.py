#!/usr/bin/python3
"""P10: a join must list the lowest rendition of an on-demand channel if it lists a higher one.

The audience is near transcode_min_viewers when a partition spreads the ladder over several nodes.
The bug has shown in one run.
"""

import sys
from pathlib import Path

from harness import check_scenarios

if __name__ == "__main__":
    sys.exit(check_scenarios([Path(__file__).resolve().with_suffix(".json")]))
