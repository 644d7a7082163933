#!/usr/bin/python3
"""P15, P18, P19: simulator seeds that violated a liveness promise. The control runs seed 1."""

import subprocess
import sys
from pathlib import Path

FAILING_SEEDS = {
    "--cpu-quota": (9, 19, 98, 110, 120),
    "--maintenance": (539608,),
    "": (561081,),
}


def main():
    children = {}
    for profile, seeds in FAILING_SEEDS.items():
        for seed in (1,) if "--control" in sys.argv else seeds:
            arguments = f"{profile} --seeds {seed}".strip()
            command = [Path(sys.argv[1]) / "vmesh-sim", *arguments.split()]
            children[arguments] = subprocess.Popen(command)
    statuses = {arguments: child.wait() for arguments, child in children.items()}
    if not set(statuses.values()) <= {0, 1}:
        print(f"setup failed: exit statuses {statuses}")
        return 2
    print(f"expected: no failing run; got: {[name for name in statuses if statuses[name]]}")
    return max(statuses.values())


if __name__ == "__main__":
    sys.exit(main())
