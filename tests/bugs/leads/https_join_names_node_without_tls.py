#!/usr/bin/python3
"""An HTTPS join or redirect must not name a node that has no HTTPS certificate."""

import collections
import http.client
import re
import ssl
import time

from harness import run_reproduction


def fetch_https(cluster, host, path):
    context = ssl.create_default_context(cafile=cluster.cluster_directory / "https-ca.pem")
    connection = http.client.HTTPSConnection(host, 8443, timeout=5, context=context)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.headers.get("Location", "") + response.read().decode()
    except ConnectionRefusedError:
        return 0, ""
    finally:
        connection.close()


def reproduce(cluster, is_control):
    cluster.start()
    node, plain_node = cluster.nodes[0], cluster.nodes[-1]
    if not is_control:
        path = cluster.cluster_directory / plain_node["id"] / "node.toml"
        path.write_text(re.sub(r"(?m)^https_\w+_file.*\n", "", path.read_text()))
    cluster.inject_fault("restart", plain_node["id"])
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.publish_frames("final", key, 180)
    refusal_counts = collections.Counter()

    def count_refusal(label, text, index):
        urls = re.findall(r"(?m)^https://([\d.]+):8443(/[\w/.]+)", text)
        refusal_counts[label] += bool(urls) and fetch_https(cluster, *urls[index])[0] == 0

    for _ in range(60):
        join = fetch_https(cluster, node["host"], "/live/final/index.m3u8")[1]
        count_refusal("first pathway", join, 0)
        count_refusal("backup pathway", join, -1)
    cluster.run_command("node", "drain", node["id"])
    time.sleep(8)
    for _ in range(60):
        count_refusal(
            "redirect", fetch_https(cluster, node["host"], "/live/final/360p/playlist.m3u8")[1], 0
        )
    return (
        not refusal_counts.total(),
        "no URL whose connection is refused",
        f"refused, of 60 each: {dict(refusal_counts)}",
    )


run_reproduction(reproduce)
