#!/usr/bin/python3
"""A node must keep a working HTTPS certificate while its renewal is not yet valid.

Trigger: the working file also has an expired certificate, which clients do not need.
With --control, that certificate has not expired. It needs `openssl` and `faketime`.
"""

import ssl
import subprocess
import time

import harness


def issue_certificate(name, start_offset, day_count, key_path, *options):
    return subprocess.check_output(
        ["faketime", "-f", start_offset, "openssl", "req", "-x509", "-subj", f"/CN={name}"]
        + ["-days", str(day_count), "-key", key_path, *options]
    )


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        node = cluster.list_processes()[0]
        node_directory = cluster.directory / node["id"]
        for name in ("new-root", "old-root"):
            key_path = cluster.root / f"{name}.key"
            command = ["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", key_path]
            subprocess.run(command, check=True)
            key_path.with_suffix(".pem").write_bytes(issue_certificate(name, "-3d", 90, key_path))

        def list_issuer_options(name):
            return ["-CA", cluster.root / f"{name}.pem", "-CAkey", cluster.root / f"{name}.key"]

        cross_certificate = issue_certificate(
            "new-root",
            "-3d",
            90 if is_control else 1,
            cluster.root / "new-root.key",
            *list_issuer_options("old-root"),
        )

        def install_chain(start_offset):
            options = ["-addext", f"subjectAltName=IP:{node['host']}"]
            options += list_issuer_options("new-root")
            key_path = node_directory / "https.key"
            leaf = issue_certificate("leaf", start_offset, 60, key_path, *options)
            (node_directory / "https.new").write_bytes(leaf + cross_certificate)
            (node_directory / "https.new").rename(node_directory / "https.pem")

        def find_tls_error():
            context = ssl.create_default_context(cafile=cluster.root / "new-root.pem")
            try:
                harness.send_request(node["host"], node["https_port"], "/", tls_context=context)
            except ssl.SSLCertVerificationError as error:
                return error.verify_message
            return None

        cluster.run_command("fault", "kill", "--node", node["id"])
        install_chain("-2d")
        cluster.start_child(node["argv"])
        harness.wait_until(lambda: find_tls_error() is None, 30, "a verified HTTPS request")
        install_chain("+1d")
        time.sleep(6)  # A node reloads the files within 2 s.
        tls_error = find_tls_error()
    return tls_error is None, "tls_error=None", f"{tls_error=}"


harness.run_main(run_test)
