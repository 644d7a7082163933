#!/usr/bin/python3
"""Commands must not accept a revoked node's certificate from a server at a controller's address.

A mock HTTPS server presents that certificate, and lists one node: a mock ingest port without TLS.
With --control, the mock presents a certificate of another authority.
"""

import http.server
import json
import socket
import ssl
import subprocess
import threading

import harness

MOCK_HOST = "127.0.0.9"


def start_mock_controller(identity_path, overview):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(overview).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer((MOCK_HOST, 0), Handler)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(identity_path)
    server.socket = tls_context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"{MOCK_HOST}:{server.server_port}"


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory, cabinet_count=4) as cluster:
        stream_key = cluster.create_channel("final", "--ladder", "low:100000:200")
        cluster.run_command("credentials", "revoke", "c4-n1")
        identity_path = cluster.directory / "c4-n1/credentials/identity.pem"
        if is_control:
            authority = ["--authority", cluster.root / "other-authority"]
            subprocess.run(
                [cluster.program, "credentials", "create-authority", *authority], check=True
            )
            subprocess.run(
                [
                    cluster.program,
                    "credentials",
                    "issue",
                    "node",
                    "c4-n1",
                    *authority,
                    "--out",
                    cluster.root / "other",
                ],
                check=True,
            )
            identity_path = cluster.root / "other/identity.pem"
        credentials_directory = cluster.directory / "admin-credentials"
        controller = cluster.list_processes("controller")[0]
        overview = json.loads(
            harness.send_request(
                controller["host"],
                controller.get("admin_port", 9090),
                "/v1/cluster",
                tls_context=harness.create_mutual_tls_context(credentials_directory),
            )[2]
        )
        listener = socket.create_server((MOCK_HOST, 0))
        listener.settimeout(5)
        overview["nodes"] = [
            {
                **overview["nodes"][0],
                "id": "mock",
                "host": MOCK_HOST,
                "public_host": MOCK_HOST,
                "ingest_tls_port": 0,
                "ingest_port": listener.getsockname()[1],
            }
        ]
        options = [
            "--address",
            start_mock_controller(identity_path, overview),
            "--credentials",
            str(credentials_directory),
        ]
        result = subprocess.run([cluster.program, "cluster", "status", *options], timeout=30)
        cluster.start_child(
            [
                cluster.program,
                "publish",
                "final",
                "--key",
                stream_key,
                "--duration",
                "2s",
                *options,
            ],
            stderr=None,
        )
        try:
            has_received_key = stream_key.encode() in listener.accept()[0].recv(4096)
        except TimeoutError:
            has_received_key = False
    return (
        result.returncode != 0 and not has_received_key,
        "`cluster status` fails, and `publish` sends no stream key to the mock",
        f"status exit code={result.returncode}, mock received the stream key={has_received_key}",
    )


harness.run_main(run_test)
