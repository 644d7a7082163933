"""The command line of vmesh-bench."""

import argparse
import gc
import os
import signal
import sys
from pathlib import Path

from .commands import run_command
from .common import BenchError, Json
from .experiments.low_latency import measure_low_latency
from .experiments.waits import measure_waits
from .fleet.faults import validate_fleet_scenario
from .fleet.host import Host, HostOptions, lock_data_directory, save_settings, stop_host
from .fleet.layout import Layout
from .fleet.merge import find_results, load_fleet_history
from .fleet.rehearsal import RECORDS_NAME, rehearse_fleet
from .fleet.stage import stage_programs, use_staged_programs
from .history import load_history, read_records
from .plan import Shard
from .report import format_summary, write_report
from .runner import Runner, RunOptions, print_progress, raise_interrupt
from .scenario import load_scenario

# Holds the identity of the network namespace that the program left.
PARENT_NAMESPACE_VARIABLE = "VMESH_BENCH_PARENT_NAMESPACE"
LOCAL_PROGRAMS = ["vmesh-load", "vmesh-link", "vmesh"]
REPORT_NAMES = ("report.json", "table.md", "timeline.png")


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", type=Path)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="replace a value of the scenario, such as topology.rtt_ms=20",
    )


def add_fleet_arguments(fleet: argparse.ArgumentParser) -> None:
    steps = fleet.add_subparsers(dest="step", required=True)
    hosts = steps.add_parser("hosts", help="print the hosts that a scenario needs")
    add_scenario_arguments(hosts)
    stage = steps.add_parser("stage", help="make the directory of programs that each host needs")
    stage.add_argument("directory", type=Path)
    start = steps.add_parser("start", help="on each host: start the cluster, and create channels")
    add_scenario_arguments(start)
    start.add_argument("--host-index", type=int, required=True, help="servers, then generators")
    start.add_argument("--host-prefix", required=True, help="a host's name is this and its index")
    start.add_argument("--output-directory", type=Path, required=True, help="receives the result")
    start.add_argument("--interface", help="the network interface whose packets are counted")
    start.add_argument("--tunnel-process", help="name of a process that carries those packets")
    load = steps.add_parser("load", help="on each host: run the load, stop, and write the result")
    stop = steps.add_parser("stop", help="on each host: remove the processes and files of a run")
    for parser in (start, load, stop):
        parser.add_argument("--data-directory", type=Path, required=True, help="data and logs")
    rehearse = steps.add_parser("rehearse", help="run every step on this machine, and check")
    add_scenario_arguments(rehearse)
    rehearse.add_argument("--out", type=Path, required=True, help="output directory")


def add_measure_arguments(measure: argparse.ArgumentParser) -> None:
    experiments = measure.add_subparsers(dest="experiment", required=True)
    waits = experiments.add_parser("waits", help="creation, join, rewind, restart and repair")
    waits.add_argument("--channels", type=int, default=5)
    waits.add_argument("--bitrate-scale", type=float, default=1)
    waits.add_argument("--segments", type=int, default=300, help="per rendition")
    parts = experiments.add_parser(
        "low-latency", help="live HTTPS viewers per core, and MediaMTX's"
    )
    parts.add_argument("--mediamtx", type=Path, required=True, help="the program")
    parts.add_argument("--runs", type=int, default=3)
    parts.add_argument("--seconds", type=int, default=12)
    parts.add_argument("--viewers", type=int, default=600)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="vmesh-bench",
        description="Load and fault tests of vmesh, as a black-box client (docs/scenarios.md).",
        epilog="Exit status: 0 passed, 1 failed or invalid, 2 bad input.",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run a scenario, and write its history and report")
    add_scenario_arguments(run)
    run.add_argument("--out", type=Path, required=True, help="output directory")
    run.add_argument("--dscp-uplinks", action="store_true", help="capped uplinks honor the DSCP")
    hosts = run.add_argument_group("platform multi_host")
    hosts.add_argument("--cluster", type=Path, help="cluster.json of the existing cluster")
    hosts.add_argument("--shard-index", type=int, default=0, help="this generator host's number")
    hosts.add_argument("--shard-count", type=int, default=1, help="number of generator hosts")
    hosts.add_argument("--start-time", type=float, help="common start of load, as Unix time")
    add_fleet_arguments(commands.add_parser("fleet", help="run many nodes on each of many hosts"))
    add_measure_arguments(commands.add_parser("measure", help="run a fixed experiment"))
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


def find_programs(names: list[str]) -> Path:
    """Return the directory of vmesh-bench, which must also hold `names`."""
    directory = Path(sys.argv[0]).resolve().parent
    for name in names:
        if not os.access(directory / name, os.X_OK):
            raise BenchError(f"{directory / name} is missing: run ./run build")
    return directory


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
    program_directory = find_programs(LOCAL_PROGRAMS if is_local else ["vmesh-load"])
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
    gc.disable()  # A history has millions of objects and no cycle.
    result_paths = find_results(directories)
    if result_paths:
        history = load_fleet_history(result_paths)
        if (directories[0] / RECORDS_NAME).exists():
            history.add_records(read_records(directories[0] / RECORDS_NAME))
    else:
        history = load_history(directories)
    report = write_report(history, directories[0])
    if result_paths:
        print((directories[0] / "table.md").read_text())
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
    for name in (*REPORT_NAMES, "onsets.json"):
        (options.output_directory / name).unlink(missing_ok=True)
    Runner(scenario, options).run()
    if options.shard.count > 1:
        return report_shard(options.output_directory)
    print_progress(f"checking the history in {options.output_directory}")
    return check_directories([options.output_directory])


def load_fleet_scenario(arguments: argparse.Namespace) -> Json:
    scenario = load_scenario(arguments.scenario, arguments.set) | {"platform": "multi_host"}
    validate_fleet_scenario(scenario)
    return scenario


def run_rehearsal(arguments: argparse.Namespace) -> int:
    scenario, output = load_fleet_scenario(arguments), arguments.out.resolve()
    program_directory = find_programs(LOCAL_PROGRAMS)
    enter_network_namespace()
    output.mkdir(parents=True, exist_ok=True)
    for path in [*find_results([output]), *(output / name for name in REPORT_NAMES)]:
        path.unlink(missing_ok=True)
    rehearse_fleet(scenario, program_directory, output)
    if not find_results([output]):
        reasons = [
            item["reason"] for item in read_records(output / RECORDS_NAME) if "reason" in item
        ]
        raise BenchError("; ".join(reasons))
    return check_directories([output])


def prepare_host(arguments: argparse.Namespace) -> None:
    scenario = load_fleet_scenario(arguments)
    layout = Layout(scenario)
    if not 0 <= arguments.host_index < layout.host_count:
        raise BenchError(f"--host-index={arguments.host_index}, expected {layout.describe_hosts()}")
    options = HostOptions(
        arguments.host_index,
        layout.resolve_addresses(arguments.host_prefix),
        str(arguments.output_directory.resolve()),
        arguments.interface,
        arguments.tunnel_process,
    )
    stop_host(arguments.data_directory)
    save_settings(arguments.data_directory, scenario, options)


def run_host_step(arguments: argparse.Namespace) -> int:
    program_directory = find_programs(["vmesh-load", "vmesh"])
    use_staged_programs(program_directory)
    with lock_data_directory(arguments.data_directory):
        if arguments.step == "stop":
            stop_host(arguments.data_directory)
            return 0
        if arguments.step == "start":
            prepare_host(arguments)
        host = Host(program_directory, arguments.data_directory, arguments.step)
        if arguments.step == "start":
            host.start_cluster()
        else:
            host.run_load()
    reasons = host.list_invalid_reasons()
    for reason in reasons:
        print(f"invalid: {reason}")
    return 1 if reasons else 0


def run_fleet_step(arguments: argparse.Namespace) -> int:
    if arguments.step == "hosts":
        print(Layout(load_fleet_scenario(arguments)).describe_hosts())
    elif arguments.step == "stage":
        stage_programs(find_programs(["vmesh-load", "vmesh"]), arguments.directory)
    else:
        return (
            run_rehearsal(arguments) if arguments.step == "rehearse" else run_host_step(arguments)
        )
    return 0


def run_experiment(arguments: argparse.Namespace) -> None:
    directory = find_programs(["vmesh"])
    enter_network_namespace()
    signal.signal(signal.SIGTERM, raise_interrupt)
    if arguments.experiment == "waits":
        measure_waits(directory, arguments.channels, arguments.bitrate_scale, arguments.segments)
    else:
        counts = arguments.runs, arguments.seconds, arguments.viewers
        measure_low_latency(directory, arguments.mediamtx, *counts)


def main() -> None:
    arguments = create_parser().parse_args()
    try:
        if arguments.command == "run":
            sys.exit(run_scenario(arguments))
        if arguments.command == "fleet":
            sys.exit(run_fleet_step(arguments))
        if arguments.command == "measure":
            return run_experiment(arguments)
        if arguments.command == "check":
            sys.exit(check_directories(arguments.directories))
        for path in arguments.scenarios:
            load_scenario(path)
    except (BenchError, OSError) as error:
        print_progress(str(error))
        sys.exit(2)
