from pathlib import Path

DIRECTORY = Path(__file__).parent
LIBRARY_NAMES = {
    "backend",
    "check_backend",
    "check_history",
    "cluster_support",
    "etcd_access",
    "generate_history",
    "harness",
    "ingest_harness",
    "paid_channel",
    "synthetic",
    "test_checker",
}

collect_ignore = ["history/test_checker.py"]  # A program.


def read_script_names(file_name):
    lines = (DIRECTORY / file_name).read_text().splitlines()
    return [line for line in lines if not line.startswith("#")]


def pytest_generate_tests(metafunc):
    selection = metafunc.config.getoption("bugs")
    cases = {}
    if selection != "regressions":
        cases |= dict.fromkeys(read_script_names("open_bugs.txt"), True)
        cases |= dict.fromkeys(read_script_names("release_regressions.txt"), False)
    if selection != "open":
        cases |= dict.fromkeys(read_script_names("regressions.txt"), False)
    if selection == "all":
        for path in sorted(DIRECTORY.glob("*/*.py")):
            if path.stem not in LIBRARY_NAMES:
                cases.setdefault(f"{path.parent.name}/{path.stem}", False)
    metafunc.parametrize("script_name, is_open", cases.items(), ids=cases)
