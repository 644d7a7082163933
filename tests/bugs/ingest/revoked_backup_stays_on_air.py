#!/usr/bin/python3
"""A backup that sent faster than real time stays on air after rotate-key and `channel end`."""

import json
import time

from harness import RtmpClient, list_audio_packets, log, read_tags, run_reproduction, wait_until


def reproduce(cluster, is_control):
    old_tags = read_tags(cluster.create_clip("old.flv", 200))
    new_tags = read_tags(cluster.create_clip("new.flv", 12, video="mandelbrot"))
    cluster.start()
    old_key = cluster.create_channel("final")["stream_key"]
    old = RtmpClient(cluster.nodes[0], "final", old_key, "backup")
    # The trigger sends the first 180 s at once, and the rest in real time.
    old.start_sending(old_tags, time.monotonic() - (0 if is_control else 180))
    wait_until(lambda: cluster.get_last_sequence("final") >= 0, 20, "the backup's first segment")

    rotation = cluster.run_command("channel", "rotate-key", "final", "--json")
    wait_until(lambda: old.is_closed, 5, "the disconnection of the old publisher")
    log(f"rotate-key has returned; the old publisher got {old.get_error()!r}")
    time.sleep(3)
    rotation_sequence = cluster.get_last_sequence("final")

    new = RtmpClient(cluster.nodes[1], "final", json.loads(rotation.stdout)["stream_key"])
    new.start_sending(new_tags, time.monotonic()).join()
    time.sleep(3)
    audio = cluster.fetch_samples("final", first_sequence=rotation_sequence + 1)[1]
    old_count = len(set(audio) & set(list_audio_packets(old_tags)))
    new_count = len(set(audio) & set(list_audio_packets(new_tags)))
    log(f"the new publisher has finished with error={new.get_error()}")

    start_time = time.monotonic()
    end = cluster.run_command("channel", "end", "final", check=False)
    end_duration_s = time.monotonic() - start_time
    log(f"`channel end` exited with {end.returncode}: {end.stdout.strip()}")
    expected_count = len(list_audio_packets(new_tags))
    return (
        old_count == 0 and new_count > expected_count / 2 and end.returncode == 0,
        f"from 3 s after rotate-key, 0 audio packets of the old key and {expected_count} of the "
        "new key are saved, and `channel end` succeeds",
        f"{old_count} of the old key, {new_count} of the new key, `channel end` exit status "
        f"{end.returncode} after {end_duration_s:.0f} s",
    )


run_reproduction(reproduce)
