#!/usr/bin/python3
"""A cluster whose clocks are behind the issuer's clock must still start.

etcd does not load libfaketime, so the script shifts the issuer's clock instead: it renews the
controllers' credentials with a clock that is 2 days ahead, and restarts the cluster. It needs
`faketime`. With --control, only the nodes' credentials are renewed in that way.
"""

import subprocess

import harness


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        processes = cluster.list_processes("node" if is_control else "controller")
        cluster.run_command("cluster", "down")
        for process in processes:
            subprocess.run(
                [
                    "faketime",
                    "-f",
                    "+2d",
                    cluster.program,
                    "credentials",
                    "issue",
                    process["role"],
                    process["id"],
                    "--host",
                    process["host"],
                    "--authority",
                    cluster.directory / "authority",
                    "--out",
                    cluster.directory / process["id"] / "credentials",
                ],
                check=True,
            )
        result = cluster.run_command("cluster", "up", "--timeout", "25s", check=False)
        if result.returncode == 0:
            result = cluster.run_command("channel", "create", "final", check=False)
        etcd_lines = (cluster.directory / "c1-etcd/output.log").read_text().splitlines()
        print(*[line for line in etcd_lines if "not yet valid" in line][:1])
    return (
        result.returncode == 0,
        "the cluster starts and creates a channel",
        f"exit code={result.returncode} {' '.join(result.stderr.split())[:200]}",
    )


harness.run_main(run_test)
