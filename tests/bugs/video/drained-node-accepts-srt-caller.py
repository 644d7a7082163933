#!/usr/bin/python3
"""SRT-4: a drained node must refuse an s=KEY caller with a reason, or record the refusal.

--control drains nothing, and expects the same for a wrong key.
"""

import subprocess
import time

import harness


def check_refusal(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), 4)
    key = cluster.create_channel("final")
    if is_control:
        key = cluster.create_channel("other")
    else:
        cluster.run_vmesh("node", "drain", "c2-n1")
        time.sleep(2)
    url = f"srt://127.77.2.1:9000?connect_timeout=10000&streamid=#!::r=final,m=publish,s={key}"
    for _ in range(2):  # The first call starts the gateway.
        result = subprocess.run(
            ["ffmpeg", "-v", "warning", "-re", "-i", path, "-c", "copy", "-f", "mpegts", url],
            capture_output=True,
            timeout=30,
        )
        time.sleep(2)
    is_rejected = b"REJECT" in result.stderr
    refusal = cluster.show_channel("final").get("last_refusal")
    return (
        is_rejected or refusal is not None,
        f"expected a rejected handshake or a last_refusal, got is_rejected={is_rejected},"
        f" last_refusal={refusal}, ffmpeg status={result.returncode}",
    )


harness.run_test(check_refusal)
