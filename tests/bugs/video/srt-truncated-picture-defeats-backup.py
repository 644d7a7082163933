#!/usr/bin/python3
"""BAK-3, P25, P26: the main publisher, an SRT relay, is stopped in the middle of a picture.

An RTMP backup has the same bitstream. --control stops the relay at the end of that picture.
"""

import concurrent.futures
import socket
import subprocess
import time

import harness

FRAME_COUNT = 360
LAST_PICTURE_INDEX = 129  # A P-frame.
RELAY_ADDRESS = ("127.0.0.1", 6000)


def check_pictures(cluster, is_control):
    ts_path, flv_path = cluster.get_path("clip.ts"), cluster.get_path("clip.flv")
    harness.create_clip(ts_path, FRAME_COUNT / 30, ["-qp", 5, "-bf", 0])
    harness.run_command(["ffmpeg", "-v", "error", "-i", ts_path, "-c", "copy", flv_path])
    packets = harness.read_ts_packets(ts_path)
    indexes = [index for index, (_, packet) in enumerate(packets) if harness.get_pid(packet) == 256]
    starts = [index for index in indexes if packets[index][1][1] & 0x40][LAST_PICTURE_INDEX:]
    picture_indexes = [index for index in indexes if starts[0] <= index < starts[1]]
    if len(picture_indexes) < 2:
        raise RuntimeError("the last picture has 1 transport packet, expected at least 2")
    packets = packets[:starts[1] if is_control else picture_indexes[len(picture_indexes) // 2]]
    key = cluster.create_channel("live")
    relay = subprocess.Popen(
        ["srt-live-transmit", "-q", "-a:no", "udp://{}:{}?rcvbuf=4000000".format(*RELAY_ADDRESS),
         f"srt://{harness.HOST}:9000?streamid=#!::r=live,m=publish,s={key}"])
    with concurrent.futures.ThreadPoolExecutor() as executor, \
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        try:
            time.sleep(2)
            backup = executor.submit(harness.publish_rtmp, "live", key + "&role=backup",
                                     harness.read_flv_tags(flv_path), "127.77.2.1")
            start_time = time.monotonic() + 0.1
            for index in range(0, len(packets), 7):
                group = packets[index:index + 7]
                time.sleep(max(0, start_time + group[-1][0] - time.monotonic()))
                sender.sendto(b"".join(packet for _, packet in group), RELAY_ADDRESS)
            time.sleep(0.05)
        finally:
            relay.terminate()
            relay.wait()
    # frames_skipped is the documented end of a backup that has taken over.
    if backup.result() and "waited as a backup" not in backup.result():
        raise RuntimeError(f"the backup got {backup.result()}")
    return harness.check_frame_numbers("live", FRAME_COUNT)


harness.run_test(check_pictures)
