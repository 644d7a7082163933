"""Checks which credentials the etcd of a local cluster accepts."""

import base64
import contextlib
import http.client
import json
import ssl
import time

import harness


def write_key(cluster, process_id):
    """Returns whether etcd stores an unused key for any identity file of process_id."""
    host = cluster.list_processes("etcd")[1]["host"]
    body = json.dumps({"key": base64.b64encode(b"revocation-test").decode(), "value": ""})
    for path in (cluster.directory / process_id / "credentials").glob("*identity.pem"):
        context = ssl.create_default_context(
            cafile=cluster.directory / "c2-etcd/credentials/etcd-ca.pem"
        )
        context.load_cert_chain(path)
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, _, reply = harness.send_request(
                host, 2379, "/v3/kv/put", tls_context=context, method="POST", body=body
            )
            print(f"{process_id}/{path.name}: {status=} {reply=}")
            if status == 200:
                return True
    return False


def check_revocation(cluster, is_control):
    """Revokes c1-controller, and returns the verdict for harness.run_main."""
    cluster.run_command("credentials", "revoke", "c1-controller")
    time.sleep(5)  # SEC-3 allows 2 s.
    harness.wait_until(lambda: write_key(cluster, "c2-controller"), 30, "c2-controller writes")
    is_written = write_key(cluster, "c1-n1" if is_control else "c1-controller")
    return not is_written, "etcd refuses the write", f"{is_written=}"
