#!/usr/bin/python3
"""RTMP-1: of two publishers that wait for a closed one's backlog, the later one must stay on air.

ffmpeg sends 24 s without -re, and exits. A second one connects to another node, and a third one
4 s later to a third node. The cabinets are 100 ms apart. In the control, the first one sends only
1 s, so nobody waits.
"""

import json
import subprocess
import time

from harness import Cluster, run_script, wait_until

CHANNEL_COUNT = 4
FFMPEG = ["timeout", "90", "ffmpeg", "-nostdin", "-v", "quiet"]
ENCODING = "-t 24 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -b:v 40k".split()


def check_order(build_directory, is_control):
    with Cluster(build_directory, cabinet_count=3) as cluster:
        path = cluster.root / "clip.flv"
        subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=s=160x90:r=10", *ENCODING, path],
                       check=True)
        options = ["--codec", "h264", "--ladder", "90p:100000", "--json"]
        keys = {
            name: json.loads(cluster.run_command("channel", "create", name, *options))["stream_key"]
            for name in (f"final{index}" for index in range(CHANNEL_COUNT))
        }
        cluster.set_links(rtt_ms=100)
        time.sleep(3)
        children = []

        def start_publishers(node, *input_options):
            for name, key in keys.items():
                url = f"rtmp://{node['host']}:{node['rtmp_port']}/live/{name}?key={key}"
                output = ["-i", path, "-c", "copy", "-f", "flv", url]
                children.append(subprocess.Popen([*FFMPEG, *input_options, *output]))
            return children[-CHANNEL_COUNT:]

        try:
            first = start_publishers(cluster.nodes[0], "-t", "1" if is_control else "24")
            if any(child.wait() for child in first):
                raise RuntimeError("a first publisher failed")
            time.sleep(1)
            second = start_publishers(cluster.nodes[1], "-re", "-stream_loop", "-1")
            time.sleep(4)
            third = start_publishers(cluster.nodes[2], "-re", "-stream_loop", "-1")
            pairs = list(zip(second, third))
            wait_until(lambda: all(older.poll() or newer.poll() for older, newer in pairs), 60,
                       "the end of one publisher of each channel")
            time.sleep(3)
            refusals = [cluster.get_channel(name)["last_refusal"]["code"] for name in keys]
            if set(refusals) != {"fenced"}:
                raise RuntimeError(f"a publisher ended for another reason: refusals={refusals}")
            count = sum(child.poll() is not None for child in third)
        finally:
            for child in children:
                child.terminate()
                child.wait()
    return (count == 0, "the newest publisher on air in every channel",
            f"it is fenced in {count} of {CHANNEL_COUNT} channels")


run_script(check_order)
