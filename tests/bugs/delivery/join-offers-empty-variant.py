#!/usr/bin/python3
"""DELIVERY: a rendition that returns under a new name is offered from its first segment on.

The control ends the session as soon as the rendition is paused, so that it keeps its name.
"""

import signal
import time

import harness

OPTIONS = "--cabinet-sizes 1,1,1 --node-option encoder_cost_mode=timer --node-option cores=0.9"


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, *OPTIONS.split()) as cluster:

        def fetch_resource(name):
            return harness.fetch_path(cluster.list_hosts()[0], f"/live/final/{name}")

        key = cluster.create_channel("final", ladder="720p:300000:12000,360p:100000:200")
        load_keys = {
            f"load{index}": cluster.create_channel(f"load{index}", ladder="360p:50000:13000")
            for index in range(6)
        }
        publisher = cluster.start_publisher("final", key)
        time.sleep(8)
        load_publishers = [cluster.start_publisher(*entry) for entry in load_keys.items()]
        harness.wait_until(
            lambda: fetch_resource("720p/playlist.m3u8").status == 503,
            30,
            "encoder overload pauses 720p",
        )
        time.sleep(0 if is_control else 11)
        publisher.send_signal(signal.SIGINT)
        time.sleep(3)
        for process in load_publishers:
            process.send_signal(signal.SIGINT)
        time.sleep(20)
        uris = harness.list_uris(fetch_resource("index.m3u8?rewind=1&relative=1").text)
        if not uris:
            raise harness.SetupError("the join has no variant")
        counts = {
            uri.split("/")[0]: len(harness.list_uris(fetch_resource(uri).text)) for uri in uris
        }
        return min(counts.values()) > 0, "segments in every variant", f"segment counts {counts}"


harness.run_test(check_promise)
