#!/usr/bin/python3
"""An etcd that refuses every write must be visible in a controller's readiness, metrics or log.

Trigger: etcd reaches its backend quota and raises NOSPACE. Control: the default quota of 2 GiB.
"""

import base64
import http.client
import json
import os
import re
import ssl
import time
from urllib.parse import urlsplit

from harness import log, run_reproduction

HEALTH_METRICS = (
    r"^(vmesh_controller_(?:store_available|repair_enabled)|vmesh_etcd_members_up) (\S+)"
)


def send_request(host, port, authority_path, identity_path, target, body=None):
    context = ssl.create_default_context(cafile=authority_path)
    context.check_hostname = False
    context.load_cert_chain(identity_path)
    connection = http.client.HTTPSConnection(host, port, timeout=10, context=context)
    connection.request(
        "GET" if body is None else "POST", target, None if body is None else json.dumps(body)
    )
    response = connection.getresponse()
    return response.status, response.read().decode()


def call_etcd(member, method, body):
    flags = dict(argument.split("=", 1) for argument in member["argv"] if "=" in argument)
    url = urlsplit(flags["--advertise-client-urls"])
    return send_request(
        url.hostname,
        url.port,
        flags["--trusted-ca-file"],
        flags["--cert-file"],
        f"/v3/{method}",
        body,
    )


def list_processes(cluster, role):
    return [process for process in cluster.processes if process["role"] == role]


def list_replicas(cluster):
    return json.loads(cluster.run_command("channel", "list", "--json").stdout)["channels"][0][
        "replicas"
    ]


def read_health(cluster):
    credentials = cluster.cluster_directory / "admin-credentials"
    health = {}
    for controller in list_processes(cluster, "controller"):
        address = (controller["host"], controller.get("admin_port", 9090))
        address += (credentials / "ca.pem", credentials / "identity.pem")
        metrics = re.findall(HEALTH_METRICS, send_request(*address, "/metrics")[1], re.M)
        health[controller["id"]] = (send_request(*address, "/readyz")[0], sorted(metrics))
    return health


def read_raft_index(member):
    return int(json.loads(call_etcd(member, "maintenance/status", {})[1])["raftIndex"])


def reproduce(cluster, is_control):
    if not is_control:
        os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(2 << 20)
    cluster.start()
    cluster.create_channel("match")
    time.sleep(10)
    initial_health = read_health(cluster)
    member = list_processes(cluster, "etcd")[0]
    entry = {
        "key": base64.b64encode(b"filler").decode(),
        "value": base64.b64encode(bytes(200_000)).decode(),
    }
    for _ in range(20):
        call_etcd(member, "kv/put", entry)
        time.sleep(0.15)
    errors = json.loads(call_etcd(member, "maintenance/status", {})[1]).get("errors", [])
    log(f"maintenance/status errors={errors}")
    if bool(errors) == is_control:
        raise RuntimeError(f"errors={errors} with is_control={is_control}")

    lost_replica = list_replicas(cluster)[0]
    cluster.run_command("fault", "kill", "--node", lost_replica)
    start_time, start_index = time.monotonic(), read_raft_index(member)
    result = cluster.run_command("channel", "rotate-key", "match", check=False)
    log(
        f"rotate-key: exit {result.returncode} after {time.monotonic() - start_time:.0f} s: "
        f"{result.stdout.strip()}"
    )
    time.sleep(max(0, 45 - (time.monotonic() - start_time)))
    log(
        "proposals per second: "
        f"{(read_raft_index(member) - start_index) / (time.monotonic() - start_time):.0f}"
    )
    is_repaired = lost_replica not in list_replicas(cluster)
    health = read_health(cluster)
    logs = "".join(
        path.read_text() for path in cluster.cluster_directory.glob("*-controller/log.jsonl")
    )
    is_logged = bool(re.search("NOSPACE|space exceeded", logs))
    log(f"is_repaired={is_repaired}, is_logged={is_logged}, health={health['c1-controller']}")
    expected = "writes succeed, or their failure is reported"
    if (is_repaired and result.returncode == 0) or is_logged or health != initial_health:
        return True, expected, expected
    return (
        False,
        expected,
        "no rotation and no repair, with unchanged readiness and metrics, and no log entry",
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
