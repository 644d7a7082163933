#!/usr/bin/python3
"""P23: a channel must resume within 120 s of a replica's return from a power loss.

Another replica has a round trip of 5 s to the nodes, but still reports to the controllers. The
control has a round trip of 2 s.
"""

import sys
from pathlib import Path

from harness import report_setup_failure, report_verdict, run_command


def check_resumption():
    round_trip_s = 2 if "--control" in sys.argv else 5
    test_filter = f"--gtest_filter=SlowReplicaTest.*ReconcilesAtARoundTripOf{round_trip_s}Seconds"
    program = Path(sys.argv[1]) / "sim_test"
    output = run_command([program, "--gtest_also_run_disabled_tests", test_filter]).stdout
    if "P23:" in output:
        return report_verdict("new segments or a merge", "neither")
    if "[  PASSED  ] 1 test" not in output:
        return report_setup_failure(f"{test_filter} neither passed nor reported P23")
    return report_verdict("new segments or a merge", None)


if __name__ == "__main__":
    sys.exit(check_resumption())
