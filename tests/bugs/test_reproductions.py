"""Runs the scripts of this directory. README.md describes them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

PROMISE_HOLDS, BUG_SHOWS = 0, 1
TIMEOUT_S = 900


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount file systems")
def test_promise_holds(script_name, is_open, first_program_path):
    """An open bug may pass, because some show only in some runs. A failed setup always fails."""
    script_path = Path(__file__).parent / f"{script_name}.py"
    for variable in re.findall(r"VMESH_[0-9_]+_DIRECTORY", script_path.read_text()):
        if variable not in os.environ:
            pytest.skip(f"needs the programs of an earlier release in {variable}")
    # After SIGINT, a script stops its processes.
    command = ["timeout", "--signal=INT", "--kill-after=40", str(TIMEOUT_S), sys.executable]
    result = subprocess.run(
        [*command, script_path, first_program_path.parent],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    # Python also exits with 1 after an uncaught exception, which prints no verdict.
    verdicts = [line for line in result.stdout.splitlines() if "expected" in line and "got" in line]
    if is_open and result.returncode == BUG_SHOWS and verdicts:
        pytest.xfail(verdicts[-1][:300])
    assert result.returncode == PROMISE_HOLDS, result.stdout[-4000:]
