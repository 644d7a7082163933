#!/usr/bin/python3
"""P26, ING-8: `vmesh publish` continues a timed-out session inside a group of B-frames.

Its input stalls for 14 s. --control stalls for 6 s, which is within the session timeout.
"""

import concurrent.futures
import subprocess
import time

import harness

FRAME_COUNT = 180
VIDEO_PID = 256
STALL_FRAME_INDEXES = (87, 92, 97)


def publish_with_stall(cluster, path, frame_index, stall_seconds):
    """Pipe `path` to a new channel, with a stall before picture `frame_index`. Return its name."""
    name = f"stall-{frame_index}"
    packets = [packet for _, packet in harness.read_ts_packets(path)]
    split_index = [
        index
        for index, packet in enumerate(packets)
        if harness.get_pid(packet) == VIDEO_PID and packet[1] & 0x40
    ][frame_index]
    options = ["--key", cluster.create_channel(name), "--dir", cluster.mesh_directory]
    with subprocess.Popen(
        [cluster.program, "publish", name, "--input", "-", *options],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    ) as publisher:
        publisher.stdin.write(b"".join(packets[:split_index]))
        publisher.stdin.flush()
        harness.wait_until(lambda: cluster.show_channel(name)["state"] == "live", "state=live")
        time.sleep(stall_seconds)
        output = publisher.communicate(b"".join(packets[split_index:]), timeout=40)[0]
    if publisher.returncode != 0:
        raise RuntimeError(f"publish exited with status={publisher.returncode}: {output[-300:]}")
    return name


def publish_channels(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.ts"), FRAME_COUNT / 30, ["-b_strategy", 0])
    with concurrent.futures.ThreadPoolExecutor(len(STALL_FRAME_INDEXES)) as executor:
        names = executor.map(
            lambda index: publish_with_stall(cluster, path, index, 6 if is_control else 14),
            STALL_FRAME_INDEXES,
        )
        return path, list(names)


def check_order(cluster, is_control):
    _, names = publish_channels(cluster, is_control)
    results = [harness.check_frame_numbers(name, FRAME_COUNT) for name in names]
    return all(holds for holds, _ in results), "\n".join(summary for _, summary in results)


harness.run_test(check_order)
