#!/usr/bin/python3
"""P23: as rebuilt-etcd-revives-deleted-channel, but the controllers lose their disks too.

No running process then knows the deletion, so its command must not have succeeded.
"""

import functools
import importlib

from harness import run_test

if __name__ == "__main__":
    script = importlib.import_module("rebuilt-etcd-revives-deleted-channel")
    run_test(functools.partial(script.check_promise, erases_controllers=True))
