"""The local cluster of the measurement scripts."""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any


class LocalCluster:
    def __init__(self, vmesh: Path, directory: Path) -> None:
        self.vmesh, self.directory = vmesh, directory

    def run_command(self, *arguments: object) -> Any:
        """Runs vmesh on this cluster, and returns its JSON output."""
        argv = [self.vmesh, *arguments, "--dir", self.directory, "--json"]
        return json.loads(subprocess.check_output(list(map(str, argv))))

    def get_nodes(self) -> list[Any]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if process["role"] == "node"]


@contextlib.contextmanager
def create_cluster(vmesh: Path) -> Iterator[LocalCluster]:
    """Yields a cluster for `cluster up`, and then stops and deletes it."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(vmesh, Path(directory, "cluster"))
        try:
            yield cluster
        finally:
            if (cluster.directory / "cluster.json").exists():
                cluster.run_command("cluster", "down")
