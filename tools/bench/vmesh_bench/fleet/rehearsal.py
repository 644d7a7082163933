"""Runs all hosts of a fleet on this machine, each at its own loopback address."""

import subprocess
import tempfile
from pathlib import Path

from ..common import BenchError, Json, write_json
from ..link_emulator import LinkEmulator, set_loopback_mtu
from ..recorder import Recorder
from ..runner import print_progress, record_failures
from .layout import Layout
from .stage import stage_programs

HOST_PREFIX = "127.88.0."
MAX_HOST_COUNT = 256
RECORDS_NAME = "rehearsal.jsonl"


def run_on_hosts(program: Path, step: str, host_arguments: list[list[str]]) -> None:
    print_progress(f"fleet {step} on {len(host_arguments)} hosts")
    children = [
        subprocess.Popen([program, "fleet", step, *arguments], start_new_session=True)
        for arguments in host_arguments
    ]
    try:
        statuses = [child.wait() for child in children]
    finally:
        for child in children:
            child.terminate()
        for child in children:
            child.wait()
    # A host whose run is invalid has still written its result.
    if failed := [index for index, status in enumerate(statuses) if status not in (0, 1)]:
        raise BenchError(f"fleet {step} failed on hosts {failed}")


def rehearse_fleet(scenario: Json, program_directory: Path, output_directory: Path) -> None:
    """Requires a network namespace of its own. Applies the topology's links, but no cap."""
    layout = Layout(scenario)
    if layout.host_count > MAX_HOST_COUNT:
        raise BenchError(f"{layout.describe_hosts()}, expected at most {MAX_HOST_COUNT} hosts")
    recorder = Recorder(output_directory / RECORDS_NAME)
    recorder.record_emulation(
        "hosts: loopback addresses; each host's CPU figures are the machine's"
    )
    with record_failures(recorder) as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory("-vmesh-bench")))
        stage_programs(program_directory, directory / "stage")
        program = directory / "stage" / "vmesh-bench"
        write_json(directory / "scenario.json", scenario)
        set_loopback_mtu(scenario)
        data_arguments = [[f"--data-directory={directory}/{i}"] for i in range(layout.host_count)]
        stack.callback(run_on_hosts, program, "stop", data_arguments)
        start_arguments = [
            [str(directory / "scenario.json"), *arguments, f"--host-index={index}"]
            + [f"--host-prefix={HOST_PREFIX}", f"--output-directory={output_directory}/host{index}"]
            for index, arguments in enumerate(data_arguments)
        ]
        run_on_hosts(program, "start", start_arguments)
        processes = layout.list_processes(layout.resolve_addresses(HOST_PREFIX))
        links = LinkEmulator(program_directory / "vmesh-link", processes, scenario, recorder)
        stack.callback(links.stop)
        links.apply_settings()
        run_on_hosts(program, "load", data_arguments)
