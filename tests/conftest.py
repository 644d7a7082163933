"""Selects the programs that tests/cluster and tests/bugs run."""

from pathlib import Path


def pytest_addoption(parser):
    parser.addoption(
        "--vmesh",
        action="append",
        help="path of a program under test; default build/vmesh. Each test runs on each program",
    )
    parser.addoption("--firefox", action="store_true", help="use Firefox; needs geckodriver")
    parser.addoption(
        "--bugs",
        choices=("regressions", "open", "all"),
        default="regressions",
        help="the scripts of tests/bugs to run",
    )


def pytest_generate_tests(metafunc):
    paths = [Path(text).resolve() for text in metafunc.config.getoption("vmesh") or ["build/vmesh"]]
    if "program_path" in metafunc.fixturenames:
        metafunc.parametrize("program_path", paths, ids=lambda path: path.parent.name)
    if "first_program_path" in metafunc.fixturenames:
        metafunc.parametrize("first_program_path", paths[:1], ids=lambda path: path.parent.name)
