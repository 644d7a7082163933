#!/usr/bin/python3
"""PLAY-10, P10: a join during a live broadcast leads to that broadcast, or is refused."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import harness

OUTAGE_DURATION_S = 0.5


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster, ThreadPoolExecutor() as pool:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 120)
        cluster.run_command("channel", "end", "final")
        cluster.start_publisher("final", key)
        time.sleep(6)
        status = cluster.show_channel("final")
        if status["state"] != "live":
            raise harness.SetupError(f"state={status['state']}, expected live")
        host = next(
            node["host"]
            for node_id, node in cluster.list_processes().items()
            if node_id not in status["replicas"]
        )
        if not is_control:  # Drops the node's peer traffic. The viewer still reaches it.
            rules = (
                "table ip outage { chain input { type filter hook input priority 0; "
                f"ip saddr {host} ip protocol udp drop; "
                f"ip daddr {host} ip protocol udp drop; }}; }}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        future = pool.submit(harness.fetch_path, host, "/live/final/index.m3u8")
        time.sleep(OUTAGE_DURATION_S)
        subprocess.run(["nft", "delete", "table", "ip", "outage"], stderr=subprocess.DEVNULL)
        join = future.result()
        expected = "503, or variants whose playlists are live"
        if join.status != 200:
            return join.status == 503, expected, f"{join.status} {join.code}"
        time.sleep(1)
        url = urlsplit(harness.list_uris(join.text)[0])
        playlist = harness.fetch_path(url.hostname, f"{url.path}?{url.query}")
        holds = playlist.status == 200 and "#EXT-X-ENDLIST" not in playlist.text
        return (
            holds,
            expected,
            (
                f"variants {harness.list_renditions(join.text)}, and "
                f"{harness.describe_playlist(playlist)} at {url.path}"
            ),
        )


harness.run_test(check_promise)
