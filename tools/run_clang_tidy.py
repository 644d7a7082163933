#!/usr/bin/python3
"""Runs clang-tidy on source files, except those whose exact input has passed before.

Usage: run_clang_tidy.py BUILD_DIRECTORY JOB_COUNT FILE...

The input of a check is the preprocessed source with its comments and macro definitions, the
compiler's options, .clang-tidy and the version of clang-tidy, but not the checkout's path.
"""

import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-22"
ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
CACHE_DIRECTORY = (
    Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "vmesh" / "clang-tidy"
)


def read_compile_commands(build_directory: Path) -> dict[Path, list[str]]:
    """Return each source file's command, without its input, output and precompiled header."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    commands: dict[Path, list[str]] = {}
    for entry in entries:
        arguments = iter(shlex.split(entry["command"]))
        command = commands[Path(entry["file"])] = []
        for argument in arguments:
            if argument in ("-c", "-o", "-Xclang"):
                next(arguments)
            else:
                command.append(argument)
    return commands


def check_file(path: Path, command: list[str], configuration: bytes) -> bool:
    """Print the findings in `path`, and return whether there were none."""
    source = subprocess.run([*command, "-E", "-C", "-dD", "-dI", "-P", path], capture_output=True)
    content = shlex.join([*command, str(path)]).encode() + source.stdout
    digest = hashlib.sha256(configuration + content.replace(bytes(ROOT_DIRECTORY), b""))
    marker_path = CACHE_DIRECTORY / digest.hexdigest()
    if source.returncode == 0 and marker_path.exists():
        return True
    result = subprocess.run(
        [CLANG_TIDY, "--quiet", path, "--", *command[1:]],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(re.sub(r"\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
    if result.returncode == 0:
        marker_path.touch()
    return result.returncode == 0


def main() -> int:
    commands = read_compile_commands(Path(sys.argv[1]))
    paths = [Path(text).resolve() for text in sys.argv[3:]]
    for path in paths:
        if path not in commands:
            sys.exit(f"{path} belongs to no target of {sys.argv[1]}")
    configuration = (ROOT_DIRECTORY / ".clang-tidy").read_bytes()
    # The later lines name the host's CPU.
    configuration += subprocess.check_output([CLANG_TIDY, "--version"]).splitlines()[0]
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(int(sys.argv[2])) as executor:
        results = list(
            executor.map(lambda path: check_file(path, commands[path], configuration), paths)
        )
    print(f"clang-tidy: {results.count(False)} of {len(results)} files have findings")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
