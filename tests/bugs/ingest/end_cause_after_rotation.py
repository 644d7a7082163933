#!/usr/bin/python3
"""K11, OBS-3: `last_end` must not blame the broadcaster for a session that `rotate-key` ended.

The control uses `channel end`.
"""

from harness import run_reproduction, wait_until


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    cluster.start_process([cluster.vmesh, "publish", "final", "--key", key, "--bitrate", "200000",
                           "--duration", "120s", "--dir", cluster.cluster_directory])
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 40, "segment 0")
    cluster.run_command("channel", "end" if is_control else "rotate-key", "final")
    last_end = wait_until(lambda: cluster.get_channel("final").get("last_end"), 60, "last_end")
    return not last_end["cause"].startswith("broadcaster_"), "an operator's cause", last_end


run_reproduction(reproduce)
