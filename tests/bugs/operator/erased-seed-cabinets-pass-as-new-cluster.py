#!/usr/bin/python3
"""OPS-5: as erased-cabinets-pass-as-new-cluster, but no node's settings name the fourth cabinet."""

import functools
import importlib

from harness import run_test

if __name__ == "__main__":
    script = importlib.import_module("erased-cabinets-pass-as-new-cluster")
    tables = [f'{{id="c{index}-controller", host="127.77.{index}.251"}}' for index in (1, 2, 3)]
    options = ("--node-option", f"controllers=[{', '.join(tables)}]")
    run_test(functools.partial(script.check_promise, options=options))
