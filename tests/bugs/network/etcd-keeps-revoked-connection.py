#!/usr/bin/python3
"""K14, SEC-3: etcd should refuse a write on a connection that a controller opened before its
revocation.

With --control, the write uses a new connection.
"""

import base64
import http.client
import json
import ssl
import time

import harness
from etcd_access import write_key


def write_on_connection(connection):
    body = json.dumps({"key": base64.b64encode(b"revocation-test").decode(), "value": ""})
    try:
        connection.request("POST", "/v3/kv/put", body)
        response = connection.getresponse()
        response.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return False
    return response.status == 200


def run_test(build_directory, is_control):
    with harness.Cluster(build_directory) as cluster:
        credentials = cluster.directory / "c1-controller/credentials"
        context = ssl.create_default_context(cafile=credentials / "etcd-ca.pem")
        context.load_cert_chain(credentials / "etcd-identity.pem")
        host = cluster.list_processes("etcd")[1]["host"]
        connection = http.client.HTTPSConnection(host, 2379, timeout=10, context=context)
        harness.wait_until(lambda: write_on_connection(connection), 30, "the first write")
        cluster.run_command("credentials", "revoke", "c1-controller")
        time.sleep(5)  # SEC-3 allows 2 s.
        harness.wait_until(lambda: write_key(cluster, "c2-controller"), 30, "c2-controller writes")
        if is_control:
            connection.close()
        is_written = write_on_connection(connection)
    return not is_written, "etcd refuses the write", f"{is_written=}"


harness.run_main(run_test)
