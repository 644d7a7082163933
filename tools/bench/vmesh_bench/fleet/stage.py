"""Builds the directory that every host needs: programs, their libraries and test credentials."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from ..commands import run_command
from ..common import BenchError

BUILT_PROGRAMS = ("vmesh", "vmesh-load")
SYSTEM_PROGRAMS = {"etcd": "etcd-server", "nft": "nftables"}
# These must match the host's dynamic loader.
HOST_LIBRARIES = re.compile(r"lib(c|m|resolv|pthread|dl|rt)\.so")


def replace_file(source: Path, destination: Path) -> None:
    """A process that runs the old file keeps it."""
    destination.unlink(missing_ok=True)
    shutil.copy(source, destination)


def list_libraries(program: Path) -> list[Path]:
    output = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    paths = map(Path, re.findall(r"=> (/\S+)", output))
    return [path for path in paths if not HOST_LIBRARIES.match(path.name)]


def stage_programs(program_directory: Path, directory: Path) -> None:
    """Keeps the credentials of an earlier call."""
    if directory.resolve() == program_directory:
        raise BenchError(f"{directory} holds the programs already, expected another directory")
    programs = [program_directory / name for name in BUILT_PROGRAMS]
    for name, package in SYSTEM_PROGRAMS.items():
        if not (path := shutil.which(name, path=f"{os.environ.get('PATH')}:/usr/sbin:/sbin")):
            raise BenchError(f"{name} is missing: install {package}")
        programs.append(Path(path))
    (directory / "lib").mkdir(parents=True, exist_ok=True)
    for program in [*programs, program_directory / "vmesh-bench"]:
        replace_file(program, directory / program.name)
    run_command(["strip", "--strip-debug", *(str(directory / name) for name in BUILT_PROGRAMS)])
    for library in {item for program in programs for item in list_libraries(program)}:
        replace_file(library, directory / "lib" / library.name)
    if not (directory / "admin-credentials").exists():
        command = [str(program_directory / "vmesh"), "credentials"]
        authority = ["--authority", str(directory / "authority")]
        output = ["--out", str(directory / "admin-credentials")]
        run_command([*command, "create-authority", *authority])
        run_command([*command, "issue", "admin", "bench", *authority, *output])


def use_staged_programs(directory: Path) -> None:
    """Make child processes find the programs and libraries of stage_programs."""
    if not (directory / "authority").exists():
        raise BenchError(f"{directory} has no authority: run the copy that `fleet stage` made")
    os.environ["PATH"] = f"{directory}:{os.environ.get('PATH', os.defpath)}"
    os.environ["LD_LIBRARY_PATH"] = str(directory / "lib")
