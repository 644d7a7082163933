#!/usr/bin/python3
"""SRT-3, P26: a UDP proxy causes four unrecoverable 100 ms losses in an open-GOP SRT stream.

Each rendition may lose the frames up to the next keyframe. --control keeps the losses, with closed
GOPs.
"""

import select
import socket
import threading
import time

import harness

FRAME_COUNT, GOP_SIZE = 900, 60
LOSS_TIMES, LOSS_SECONDS = (4.5, 11.1, 16.5, 23.1), 0.1


def start_proxy():
    """Drop the data packets at LOSS_TIMES and their retransmissions. Return the proxy's port."""
    listener, upstream = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    listener.bind(("127.0.0.1", 0))
    upstream.connect((harness.HOST, 9000))

    def forward_datagrams():
        start_time, sender_address, lost_sequences = None, None, set()
        while readable := select.select([listener, upstream], [], [], 20)[0]:
            if upstream in readable:
                listener.sendto(upstream.recv(2000), sender_address)
                continue
            datagram, sender_address = listener.recvfrom(2000)
            if datagram[0] < 128:
                start_time = start_time or time.monotonic()
                if any(
                    0 <= time.monotonic() - start_time - loss_time < LOSS_SECONDS
                    for loss_time in LOSS_TIMES
                ):
                    lost_sequences.add(datagram[:4])
            if datagram[:4] not in lost_sequences:
                upstream.send(datagram)

    threading.Thread(target=forward_datagrams, daemon=True).start()
    return listener.getsockname()[1]


def check_resumption(cluster, is_control):
    clip = harness.create_clip(
        cluster.get_path("clip.ts"),
        FRAME_COUNT / 30,
        ["-crf", 12, "-x264-params", f"open-gop={int(not is_control)}:b-adapt=0"],
    )
    if not harness.publish_srt(
        "loss",
        cluster.create_channel("loss"),
        harness.read_ts_packets(clip),
        "127.0.0.1",
        start_proxy(),
    ):
        raise RuntimeError("the SRT connection closed")
    damaged_gops = {int(loss_time * 30) // GOP_SIZE for loss_time in LOSS_TIMES}
    intact_numbers = {
        number for number in range(FRAME_COUNT) if number // GOP_SIZE not in damaged_gops
    }
    holds, results = True, []
    for rendition, pictures in harness.decode_renditions("loss").items():
        if rendition == "source":  # An open-GOP source is not listed.
            continue
        numbers = [number for _, number in pictures]
        missing_numbers = sorted(intact_numbers - set(numbers))
        holds &= not missing_numbers and "corrupt" not in numbers
        results.append(
            f"{rendition}: {numbers.count('corrupt')} corrupt, missing "
            f"[{harness.format_runs(missing_numbers)}]"
        )
    return (
        holds,
        "expected no corrupt picture, and every frame of the intact GOPs, got "
        + "; ".join(results),
    )


harness.run_test(check_resumption)
