"""Runs external programs."""

import subprocess
import tempfile
from collections.abc import Sequence

from .common import BenchError


def run_command(argv: Sequence[str], input_text: str = "", timeout_s: float = 30) -> None:
    """Raises BenchError, with the program's output, unless it exits with 0."""
    # A pipe would stay open in any daemon that the program starts.
    with tempfile.TemporaryFile("w+") as output:
        try:
            status = subprocess.run(
                argv, input=input_text, text=True, stdout=output, stderr=output, timeout=timeout_s
            ).returncode
        except (OSError, subprocess.TimeoutExpired) as error:
            raise BenchError(f"cannot run {argv[0]}: {error}") from error
        if status != 0:
            output.seek(0)
            raise BenchError(f"{' '.join(argv[:3])} exited with {status}: {output.read()[-1500:]}")
