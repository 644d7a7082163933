#!/usr/bin/python3
"""The scenario's limits must hold when broadcasts need three times the encoders' cores."""

import sys

from harness import check_scenarios

if __name__ == "__main__":
    sys.exit(check_scenarios(["overload_encoder_cpu.json"]))
