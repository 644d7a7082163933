#!/usr/bin/python3
"""P26, VID-1: live fragmented MP4 on a pipe, with longer fragments of audio than of video.

Video arrives every 2 s and audio every 3 s, as from GStreamer's `mp4mux fragment-duration=3000`
with a keyframe every 2 s. --control sends both tracks every 2 s.
"""

import math
import pathlib
import subprocess
import time

import harness

DURATION_S = 12


def schedule_fragments(data, intervals_s):
    """Return (send_time, bytes) pairs. Each track's fragment in data covers one second."""
    boxes = list(harness.list_boxes(data))
    chunks, counts = [], [0, 0]
    for (name, start, end), (_, _, next_end) in zip(boxes, boxes[1:]):
        if name == b"moov":
            chunks.append((0, data[:end]))
        elif name == b"moof":
            track_index = data[data.index(b"tfhd", start) + 11] - 1
            counts[track_index] += 1
            interval_s = intervals_s[track_index]
            send_time = math.ceil(counts[track_index] / interval_s) * interval_s
            chunks.append((send_time, data[start - 8 : next_end]))
    return sorted(chunks, key=lambda chunk: chunk[0])


def check_audio(cluster, is_control):
    options = ["-g", 30, "-movflags", "frag_keyframe+empty_moov+separate_moof+default_base_moof"]
    path = harness.create_clip(cluster.get_path("clip.mp4"), DURATION_S, options)
    chunks = schedule_fragments(pathlib.Path(path).read_bytes(), (2, 2 if is_control else 3))
    options = ["--key", cluster.create_channel("final"), "--dir", cluster.mesh_directory]
    arguments = [cluster.program, "publish", "final", "--input", "-", *options]
    with subprocess.Popen(
        arguments, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as publisher:
        start_time = time.monotonic()
        for send_time, data in chunks:
            time.sleep(max(0, start_time + send_time - time.monotonic()))
            publisher.stdin.write(data)
            publisher.stdin.flush()
    if publisher.returncode != 0:
        raise RuntimeError(f"vmesh publish exited with status={publisher.returncode}")
    time.sleep(3)
    segments = harness.fetch_segments("final", "source")
    served = {sample.data for segment in segments for sample in segment.audio}
    packets = list(enumerate(harness.read_audio_packets(path)))[2:-2]
    missing = [index for index, packet in packets if packet not in served]
    runs = harness.format_runs(missing)
    return not missing, f"expected every audio packet, got {len(missing)} missing: {runs}"


harness.run_test(check_audio)
