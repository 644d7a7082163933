#!/usr/bin/python3
"""P21, SRT-1: an SRT caller that is gone must not replace a later publisher at another node.

Case "cut-off": the caller's node has no peer links for under 3 s, and the caller closes.
Case "killed": the caller's node is paused, and the caller is killed. --control has no node fault.
"""

import concurrent.futures
import subprocess
import time

import harness

NODE_ID, NODE_HOST = "c2-n1", "127.77.2.1"
PEER_OUTAGE_RULES = f"""table ip fault {{
chain input {{
type filter hook input priority 0
udp sport 9000 accept
udp dport 9000 accept
ip protocol udp ip saddr {NODE_HOST} drop
ip protocol udp ip daddr {NODE_HOST} drop
}}
}}"""


def publish_after_caller(cluster, path, case, is_control):
    """Return the error of the later publisher, or None."""
    key = cluster.create_channel(case)
    url = f"srt://{NODE_HOST}:9000?connect_timeout=10000&streamid=#!::r={case},m=publish,s={key}"
    command = ["ffmpeg", "-nostdin", "-v", "error", "-re", "-i", path, "-c", "copy", "-f", "mpegts"]
    harness.run_command([*command, "-t", "1", url], timeout=30)  # Starts the gateway.
    time.sleep(1)
    if case == "cut-off":
        if not is_control:
            harness.run_command(["nft", "-f", "-"], input=PEER_OUTAGE_RULES.encode())
        harness.run_command([*command, "-t", "1", url], timeout=30)
    else:
        if not is_control:
            cluster.run_vmesh("fault", "pause", "--node", NODE_ID)
        with subprocess.Popen([*command, url]) as caller:
            time.sleep(2)
            caller.kill()
    tags = harness.read_flv_tags(path)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        result = executor.submit(harness.publish_rtmp, case, key, tags, "127.77.1.1")
        time.sleep(1 if case == "cut-off" else 2)
        if case == "cut-off":
            harness.run_command(["nft", "flush", "ruleset"])
        else:
            cluster.run_vmesh("fault", "heal")
        return result.result()


def check_publisher(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.flv"), 8)
    errors = {
        case: publish_after_caller(cluster, path, case, is_control)
        for case in ("cut-off", "killed")
    }
    return not any(errors.values()), f"expected no error for the later publisher, got {errors}"


harness.run_test(check_publisher)
