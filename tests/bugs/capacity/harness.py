"""Runs simulator seeds or scenarios, and returns an exit status of ../README.md."""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PROMISE_HOLDS, BUG_SHOWS, SETUP_FAILED = 0, 1, 2
SCENARIO_DIRECTORY = Path(__file__).resolve().parents[3] / "scenarios"


def run_command(command):
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(result.stdout, end="")
    return result


def report_setup_failure(cause):
    print(f"setup failed: {cause}")
    return SETUP_FAILED


def report_verdict(expected, failures):
    print(f"expected: {expected}; got: {failures or 'no failure'}")
    return BUG_SHOWS if failures else PROMISE_HOLDS


def check_seeds(profile, promise, seeds, control_seed=None):
    """Stops at the first violation. One of another promise than `promise` is another bug."""
    if "--control" in sys.argv:
        if control_seed is None:
            return report_setup_failure(f"no seed of {profile} is known to pass")
        seeds = [control_seed]
    for seed in seeds:
        result = run_command([Path(sys.argv[1]) / "vmesh-sim", profile, "--seeds", str(seed)])
        if result.returncode == 1 and f" {promise}:" in result.stdout:
            return report_verdict(f"no violation of {promise}", f"one in {profile} seed={seed}")
        if result.returncode != 0:
            return report_setup_failure(f"seed={seed}, returncode={result.returncode}")
    return report_verdict(f"no violation of {promise}", None)


def check_scenarios(paths):
    """Stops at the first scenario that misses a limit. The control runs smoke.json."""
    for path in ["smoke.json"] if "--control" in sys.argv else paths:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory) / "run" / "report.json"
            command = [Path(sys.argv[1]) / "vmesh-bench", "run", SCENARIO_DIRECTORY / path]
            output = run_command([*command, "--out", report_path.parent]).stdout
            if not report_path.exists():
                return report_setup_failure(f"scenario={path} has no report")
            report = json.loads(report_path.read_text())
        if not report["valid"]:
            return report_setup_failure(f"invalid_reasons={report['invalid_reasons']}")
        if not report["passed"]:
            failures = [report["name"], *re.findall(r"^failed: (.*)", output, re.MULTILINE)]
            return report_verdict("no missed limit", failures)
    return report_verdict("no missed limit", None)
