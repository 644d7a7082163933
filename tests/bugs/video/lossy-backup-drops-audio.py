#!/usr/bin/python3
"""P26, BAK-3: an SRT backup loses one video packet, and the main publisher loses another 0.7 s
later in the same GOP. Both deliver all the audio. --control has no backup.
"""

import concurrent.futures
import select
import socket
import threading
import time

import harness

VIDEO_PID = 256
NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * 184


def start_proxy(host, lost_packet):
    """Return the port of a UDP proxy that drops each datagram with `lost_packet`."""
    listener, upstream = (socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2))
    listener.bind(("127.0.0.1", 0))
    upstream.connect((host, 9000))

    def forward_datagrams():
        client_address = None
        while True:
            for source in select.select([listener, upstream], [], [])[0]:
                data, address = source.recvfrom(2000)
                if source is upstream:
                    listener.sendto(data, client_address)
                elif lost_packet not in data:
                    client_address = address
                    upstream.send(data)

    threading.Thread(target=forward_datagrams, daemon=True).start()
    return listener.getsockname()[1]


def publish_with_loss(path, key, host, loss_time, delay):
    packets = harness.read_ts_packets(path)
    index = next(
        index
        for index, (send_time, packet) in enumerate(packets)
        if send_time >= loss_time and harness.get_pid(packet) == VIDEO_PID and packet[1] & 0x40
    )
    # Null packets keep all other media out of the lost datagram.
    padding = [(packets[index][0], NULL_PACKET)] * 7
    packets[index:index + 1] = padding + [packets[index]] + padding
    port = start_proxy(host, packets[index + len(padding)][1])
    time.sleep(delay)
    if not harness.publish_srt("final", key, packets, "127.0.0.1", port):
        raise RuntimeError(f"the SRT connection to host={host} closed")


def check_audio(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), 10)
    key = cluster.create_channel("final")
    publishers = [(key, "127.77.1.1", 5.0, 0)]
    if not is_control:
        publishers.append((key + ",role=backup", "127.77.2.1", 4.3, 0.3))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda arguments: publish_with_loss(path, *arguments), publishers))
    time.sleep(4)
    indexes = {packet: index for index, packet in enumerate(harness.read_audio_packets(path))}
    segments = harness.fetch_segments("final", "source")
    saved = [indexes.get(sample.data, "silence") for item in segments for sample in item.audio]
    discontinuity_count = sum(segment.is_discontinuity for segment in segments)
    expected = list(range(375))  # The first 8 s.
    return (
        saved[:len(expected)] == expected,
        f"expected AAC packets 0-{expected[-1]} without a gap, got {harness.format_runs(saved)}"
        f" with discontinuity_count={discontinuity_count}",
    )


harness.run_test(check_audio)
