#!/usr/bin/python3
"""`channel end` must return only once the broadcast's last segments are saved."""

import json
import signal
import subprocess
import time

from harness import log, run_reproduction, wait_until


def describe_playlist(cluster, rendition):
    status, body = cluster.fetch_path(f"final/{rendition}/playlist.m3u8")
    uris = [line for line in body.decode().splitlines() if line[:1].isdigit()]
    return status, uris[-1:], b"#EXT-X-ENDLIST" in body


def reproduce(cluster, is_control):
    def create_channel(name, ladder):
        output = cluster.run_command("channel", "create", name, "--ladder", ladder, "--json").stdout
        return json.loads(output)["stream_key"]

    def start_publisher(name, key):
        return cluster.start_process(
            [
                cluster.vmesh,
                "publish",
                name,
                "--key",
                key,
                "--bitrate",
                "200000",
                "--dir",
                cluster.cluster_directory,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    cluster.start("--node-option", "cores=0.9", cabinet_count=3)
    key = create_channel("final", "720p:300000:12000,360p:100000:200")
    load_keys = {
        f"load{index}": create_channel(f"load{index}", "360p:50000:13000")
        for index in range(0 if is_control else 6)
    }
    start_publisher("final", key)
    time.sleep(8)
    load_publishers = [start_publisher(*entry) for entry in load_keys.items()]
    if not is_control:
        wait_until(lambda: describe_playlist(cluster, "720p")[0] == 503, 30, "a pause of 720p")
        time.sleep(1)
    for process in load_publishers:
        process.send_signal(signal.SIGINT)
    cluster.run_command("channel", "end", "final")
    return_time = time.monotonic()
    at_return, source = describe_playlist(cluster, "720p"), describe_playlist(cluster, "source")
    log(f"source={source}")
    is_saved = wait_until(lambda: describe_playlist(cluster, "720p") == source, 30)
    return (
        at_return == source,
        f"720p has (status, last segment, ENDLIST)={source} at the return",
        f"{at_return}; complete after "
        + (f"{time.monotonic() - return_time:.1f} s" if is_saved else "more than 30 s"),
    )


run_reproduction(reproduce)
