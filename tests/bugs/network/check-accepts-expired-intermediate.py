#!/usr/bin/python3
"""CFG-3: `vmesh node --check` must not report an HTTPS chain with an expired intermediate as valid.

It needs `openssl` and `faketime`. With --control, the intermediate certificate has not expired.
"""

import subprocess

import harness


def issue_certificate(name, day_count, key_path, issuer_paths, *options):
    """Return a PEM certificate that is valid for day_count days from three days ago."""
    return subprocess.check_output(
        ["faketime", "-f", "-3d", "openssl", "req", "-x509", "-subj", f"/CN={name}"]
        + ["-days", str(day_count), "-key", key_path, *options]
        + ["-CA", issuer_paths[0], "-CAkey", issuer_paths[1]]
    )


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        node = cluster.list_processes()[0]
        node_directory = cluster.directory / node["id"]
        root_paths = [cluster.directory / f"test-root.{suffix}" for suffix in ("pem", "key")]
        issuer_paths = [cluster.directory / f"issuer.{suffix}" for suffix in ("pem", "key")]
        for _, key_path in (root_paths, issuer_paths):
            subprocess.run(
                ["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", key_path],
                check=True,
            )
        subprocess.run(
            ["openssl", "req", "-x509", "-subj", "/CN=root"]
            + ["-key", root_paths[1], "-out", root_paths[0]],
            check=True,
        )
        issuer = issue_certificate("issuer", 90 if is_control else 1, issuer_paths[1], root_paths)
        issuer_paths[0].write_bytes(issuer)
        options = ["-addext", f"subjectAltName=IP:{node['host']}"]
        leaf = issue_certificate("leaf", 90, node_directory / "https.key", issuer_paths, *options)
        chain_path = node_directory / "https.pem"
        chain_path.write_bytes(leaf + issuer)
        verification = subprocess.run(
            ["openssl", "verify", "-CAfile", root_paths[0], "-untrusted", chain_path, chain_path],
            capture_output=True,
        )
        if (verification.returncode == 0) != is_control:
            raise RuntimeError(f"openssl verify exited with status={verification.returncode}")
        result = subprocess.run([*node["argv"], "--check"], capture_output=True, text=True)
    expected_exit_code = 0 if is_control else 1
    return (
        result.returncode == expected_exit_code,
        f"exit code={expected_exit_code}",
        f"exit code={result.returncode}, output={(result.stdout + result.stderr).strip()!r}",
    )


harness.run_main(run_test)
