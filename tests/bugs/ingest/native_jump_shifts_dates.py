#!/usr/bin/python3
"""A native timestamp jump at a configuration change moves a channel's dates ahead permanently."""

import time
from datetime import datetime

from harness import (
    END,
    VIDEO,
    NativeClient,
    RtmpClient,
    encode_protobuf,
    log,
    read_tags,
    run_reproduction,
    wait_until,
)

JUMP_TICKS = 86_400 * 90_000


def reproduce(cluster, is_control):
    sizes = [(160, 90), (160, 90) if is_control else (320, 180)]
    clips = [
        read_tags(cluster.create_clip(f"{index}.flv", 4, size=f"{width}x{height}"))
        for index, (width, height) in enumerate(sizes)
    ]
    cluster.start()
    key = cluster.create_channel("final")["stream_key"]
    client = NativeClient(cluster.nodes[0], "final", key)
    for clip_index, (width, height) in enumerate(sizes):
        header, *pictures = [tag for tag in clips[clip_index] if tag.kind == VIDEO]
        config = encode_protobuf({1: encode_protobuf({1: header.body[5:], 2: width, 3: height})})
        for index, tag in enumerate(pictures):
            is_keyframe = tag.body[0] == 0x17
            video = encode_protobuf(
                {1: tag.body[5:], 2: clip_index * JUMP_TICKS + index * 3000, 4: is_keyframe}
            )
            client.send_frames(
                [encode_protobuf({1: config if is_keyframe else None, 2: video, 4: 3000})]
            )
            time.sleep(1 / 30)
    client.send_messages([(END, b"")])
    wait_until(lambda: client.is_closed, 20, "the end of the native session")
    log(
        f"{client.acknowledged_count} of {client.next_index} frames acknowledged, "
        f"error={client.error}"
    )

    cluster.run_command("channel", "end", "final")
    RtmpClient(cluster.nodes[1], "final", key).start_sending(clips[0], time.monotonic()).join()
    wait_until(
        lambda: cluster.get_last_sequence("final", "source.2") >= 0, 20, "the next broadcast"
    )
    playlist = cluster.fetch_path("final/source.2/playlist.m3u8")[1].decode()
    date = playlist.rsplit("#EXT-X-PROGRAM-DATE-TIME:", 1)[1].split()[0]
    lead_s = datetime.fromisoformat(date).timestamp() - time.time()
    return (
        lead_s < 15,
        "the next broadcast's dates are at most about 8 s ahead",
        f"{lead_s:.0f} s ahead",
    )


run_reproduction(reproduce)
