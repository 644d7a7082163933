#!/usr/bin/python3
"""A node must keep its HTTPS certificate if the new one is not valid yet, and must refuse an HTTPS
key that every user can read.

It needs `openssl` and `faketime`. With --control, the new certificate is valid and the key has mode
0600.
"""

import ssl
import subprocess
import time

import harness


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        node = cluster.list_processes()[0]
        node_directory = cluster.directory / node["id"]
        new_certificate_path = cluster.root / "new.pem"
        subprocess.run(
            [
                "faketime",
                "-f",
                "-1h" if is_control else "+1d",
                "openssl",
                "req",
                "-x509",
                "-key",
                node_directory / "https.key",
                "-subj",
                "/CN=renewed",
                "-days",
                "90",
                "-addext",
                f"subjectAltName=IP:{node['host']}",
                "-CA",
                cluster.directory / "https-ca.pem",
                "-CAkey",
                cluster.directory / "https-ca.key",
                "-out",
                new_certificate_path,
            ],
            check=True,
        )
        new_certificate_path.rename(node_directory / "https.pem")
        time.sleep(4)
        try:
            https_result = harness.send_request(
                node["host"],
                node["https_port"],
                "/play/final",
                tls_context=cluster.create_viewer_tls_context(),
            )[0]
        except ssl.SSLCertVerificationError as error:
            https_result = error.verify_message
        (node_directory / "https.key").chmod(0o600 if is_control else 0o644)
        exit_code = subprocess.run([*node["argv"], "--check"]).returncode
    expected_exit_code = 0 if is_control else 1
    return (
        (https_result, exit_code) == (200, expected_exit_code),
        f"HTTPS result=200, --check exit code={expected_exit_code}",
        f"HTTPS result={https_result}, --check exit code={exit_code}",
    )


harness.run_main(run_test)
