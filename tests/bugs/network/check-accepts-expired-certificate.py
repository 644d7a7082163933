#!/usr/bin/python3
"""CFG-3: `vmesh node --check` must not report an expired HTTPS certificate as valid.

It needs `openssl` and `faketime`. With --control, the certificate has not expired.
"""

import subprocess

import harness


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        node = cluster.list_processes()[0]
        node_directory = cluster.directory / node["id"]
        subprocess.run(
            ["faketime", "-f", "-3d", "openssl", "req", "-x509", "-subj", "/CN=renewed"]
            + ["-days", "90" if is_control else "1", "-key", node_directory / "https.key"]
            + ["-addext", f"subjectAltName=IP:{node['host']}"]
            + ["-CA", cluster.directory / "https-ca.pem"]
            + ["-CAkey", cluster.directory / "https-ca.key", "-out", node_directory / "https.pem"],
            check=True,
        )
        result = subprocess.run([*node["argv"], "--check"], capture_output=True, text=True)
    expected_exit_code = 0 if is_control else 1
    return (
        result.returncode == expected_exit_code,
        f"exit code={expected_exit_code}",
        f"exit code={result.returncode}, output={(result.stdout + result.stderr).strip()!r}",
    )


harness.run_main(run_test)
