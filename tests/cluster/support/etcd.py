"""Reads and writes a local cluster's etcd through its JSON gateway."""

import json

from support.cluster import create_tls_context
from support.viewer import fetch_url
from support.waiting import wait_until


def call_etcd(cluster, method, **request):
    """Retry until the first member answers."""
    directory = cluster.directory / "c1-controller" / "credentials"
    context = create_tls_context(directory / "etcd-ca.pem", directory / "etcd-identity.pem")
    url = f"https://{cluster.get_process('c1-etcd')['host']}:2379/v3/{method}"

    def try_call():
        response = fetch_url(url, "POST", json.dumps(request), context=context)
        return response.status == 200 and json.loads(response.body)

    return wait_until(try_call, f"an answer of etcd to {method}")
