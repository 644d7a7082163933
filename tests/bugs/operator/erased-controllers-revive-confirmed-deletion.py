#!/usr/bin/python3
"""P23: as erased-controllers-revive-deleted-channel, but only one replica misses the deletion.

The command must succeed, and the key must stay refused.
"""

import functools
import importlib

from harness import run_test

if __name__ == "__main__":
    script = importlib.import_module("rebuilt-etcd-revives-deleted-channel")
    run_test(functools.partial(script.check_promise, erases_controllers=True, stale_count=1))
