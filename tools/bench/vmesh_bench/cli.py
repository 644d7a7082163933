"""The command line of vmesh-bench."""

import argparse
import os
import sys
from pathlib import Path

from .commands import run_command
from .common import BenchError, Json
from .history import load_history
from .plan import Shard
from .report import format_summary, write_report
from .runner import Runner, RunOptions, print_progress
from .scenario import load_scenario

# Holds the identity of the network namespace that the program left.
PARENT_NAMESPACE_VARIABLE = "VMESH_BENCH_PARENT_NAMESPACE"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="vmesh-bench",
        description="Load and fault tests of vmesh, as a black-box client (docs/scenarios.md).",
        epilog="Exit status: 0 passed, 1 failed or invalid, 2 bad input.",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run a scenario, and write its history and report")
    run.add_argument("scenario", type=Path)
    run.add_argument("--out", type=Path, required=True, help="output directory")
    run.add_argument("--dscp-uplinks", action="store_true", help="capped uplinks honor the DSCP")
    run.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="replace a value of the scenario, such as topology.rtt_ms=20",
    )
    hosts = run.add_argument_group("platform multi_host")
    hosts.add_argument("--cluster", type=Path, help="cluster.json of the existing cluster")
    hosts.add_argument("--shard-index", type=int, default=0, help="this generator host's number")
    hosts.add_argument("--shard-count", type=int, default=1, help="number of generator hosts")
    hosts.add_argument("--start-time", type=float, help="common start of load, as Unix time")
    check = commands.add_parser("check", help="check recorded histories, and rewrite the report")
    check.add_argument("directories", type=Path, nargs="+", help="the first receives the report")
    validate = commands.add_parser("validate", help="check scenario files without running them")
    validate.add_argument("scenarios", type=Path, nargs="+")
    return parser


def enter_network_namespace() -> None:
    """Re-execute the program in a new network namespace, so that no rule affects the host."""
    namespace = os.readlink("/proc/self/ns/net")
    os.environ["PATH"] = os.environ.get("PATH", os.defpath) + ":/usr/sbin:/sbin"
    if os.environ.pop(PARENT_NAMESPACE_VARIABLE, namespace) == namespace:
        unshare = ["unshare", "-n" if os.geteuid() == 0 else "-rn"]
        run_command([*unshare, "true"])
        os.environ[PARENT_NAMESPACE_VARIABLE] = namespace
        os.execvp("unshare", [*unshare, *sys.orig_argv])
    run_command(["ip", "link", "set", "lo", "up", "txqueuelen", "1000"])


def create_run_options(arguments: argparse.Namespace, scenario: Json) -> RunOptions:
    shard = Shard(arguments.shard_index, arguments.shard_count)
    is_local = scenario["platform"] == "single_machine"
    if is_local and (arguments.cluster or arguments.start_time or shard != Shard()):
        raise BenchError("--cluster, --shard-* and --start-time need platform=multi_host")
    if not is_local and not arguments.cluster:
        raise BenchError(f"{arguments.scenario}: platform=multi_host needs --cluster")
    if not 0 <= shard.index < shard.count:
        raise BenchError(f"--shard-index={shard.index}, expected 0 to {shard.count - 1}")
    if shard.count > 1 and not arguments.start_time:
        raise BenchError(f"--shard-count={shard.count} needs --start-time")
    program_directory = Path(sys.argv[0]).resolve().parent
    for name in ["vmesh-load", "vmesh-link", "vmesh"] if is_local else ["vmesh-load"]:
        if not os.access(program_directory / name, os.X_OK):
            raise BenchError(f"{program_directory / name} is missing: run ./run build")
    output = arguments.out.resolve()
    is_earlier_run = (output / "scenario.json").exists() and (output / "history").exists()
    for name in ("history", "logs", "scenario.json"):
        if (output / name).exists() and not is_earlier_run:
            raise BenchError(f"--out={output} holds {name}, which is not from an earlier run")
    return RunOptions(
        output,
        program_directory,
        arguments.cluster,
        shard,
        arguments.start_time,
        not arguments.dscp_uplinks,
    )


def check_directories(directories: list[Path]) -> int:
    report = write_report(directories)
    print(format_summary(report))
    return 0 if report["passed"] else 1


def report_shard(directory: Path) -> int:
    """One shard lacks the probes of the others' channels, so it cannot be checked alone."""
    reasons = [item["reason"] for item in load_history([directory])["invalid"]]
    for reason in reasons:
        print(f"invalid: {reason}")
    print_progress(f"recorded {directory}; pass every shard's to `vmesh-bench check`")
    return 1 if reasons else 0


def run_scenario(arguments: argparse.Namespace) -> int:
    scenario = load_scenario(arguments.scenario, arguments.set)
    options = create_run_options(arguments, scenario)
    if scenario["platform"] == "single_machine":
        enter_network_namespace()
    for name in ("report.json", "timeline.png", "onsets.json"):
        (options.output_directory / name).unlink(missing_ok=True)
    Runner(scenario, options).run()
    if options.shard.count > 1:
        return report_shard(options.output_directory)
    print_progress(f"checking the history in {options.output_directory}")
    return check_directories([options.output_directory])


def main() -> None:
    arguments = create_parser().parse_args()
    try:
        if arguments.command == "run":
            sys.exit(run_scenario(arguments))
        if arguments.command == "check":
            sys.exit(check_directories(arguments.directories))
        for path in arguments.scenarios:
            load_scenario(path)
    except (BenchError, OSError) as error:
        print_progress(str(error))
        sys.exit(2)
