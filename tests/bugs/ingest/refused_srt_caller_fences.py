#!/usr/bin/python3
"""An SRT caller whose handshake is refused still disconnects the channel's live publisher."""

import subprocess
import time

from harness import RtmpClient, log, read_tags, run_reproduction


def reproduce(cluster, is_control):
    clip = cluster.create_clip("clip.flv", 20)
    cluster.start()
    channel = cluster.create_channel("final")
    live = RtmpClient(cluster.nodes[0], "final", channel["stream_key"])
    live.start_sending(read_tags(clip), time.monotonic())
    time.sleep(3)
    # Both handshakes fail. The trigger has the channel's passphrase with the unencrypted stream id.
    query = (
        f"passphrase={'0' * 32}&streamid={channel['srt_stream_id']}"
        if is_control
        else f"passphrase={channel['srt_passphrase']}"
        f"&streamid=#!::r=final,m=publish,s={channel['stream_key']}"
    )
    node = cluster.nodes[1]
    caller = cluster.start_process(
        [
            "ffmpeg",
            "-v",
            "error",
            "-re",
            "-i",
            clip,
            "-c",
            "copy",
            "-f",
            "mpegts",
            f"srt://{node['host']}:{node['srt_port']}?{query}",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    time.sleep(5)
    is_refused = caller.poll() is not None
    if is_refused:
        log(f"the caller exited with {caller.returncode}: {caller.stderr.read().splitlines()[0]}")
    state = cluster.get_channel("final")["state"]
    return (
        not (is_refused and live.is_closed),
        "one of the two publishers is on air",
        f"caller refused={is_refused}, live publisher's error={live.get_error()!r}, state={state}",
    )


run_reproduction(reproduce)
