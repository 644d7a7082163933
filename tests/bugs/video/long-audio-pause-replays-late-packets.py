#!/usr/bin/python3
"""P26, VID-8: after a 12 s pause of the audio in MPEG-TS, no earlier audio is played.

ffmpeg writes the last PES packet before the pause only when the audio resumes. Silence may replace
its late frames, but they must not be played at the end of the pause.
--control has one frame per PES packet.
"""

import time

import harness

PAUSE_START_S, PAUSE_END_S = 2.1, 14.2  # The last PES packet before the pause has several frames.
MAX_OFFSET_S = 0.1


def list_audio_times(path):
    output = harness.run_command(
        ["ffprobe", "-v", "error", "-select_streams", "a", "-show_entries", "packet=pts_time"]
        + ["-of", "default=noprint_wrappers=1:nokey=1", path]
    )
    return [float(value) for value in output.split()]


def check_promise(cluster, is_control):
    options = ["-af", f"aselect='not(between(t,{PAUSE_START_S},{PAUSE_END_S}))'"]
    options += ["-pes_payload_size", "0"] if is_control else []
    clip_path = harness.create_clip(cluster.get_path("clip.ts"), 18, options=options)
    input_times = dict(zip(harness.read_audio_packets(clip_path), list_audio_times(clip_path)))
    key = cluster.create_channel("final")
    cluster.run_vmesh("publish", "final", "--key", key, "--input", clip_path)
    time.sleep(3)
    output_times = {
        sample.data: sample.time
        for segment in harness.fetch_segments("final", "source")
        for sample in segment.audio
    }
    offsets = [output_times[data] - input_times[data] for data in input_times.keys() & output_times]
    median_offset = sorted(offsets)[len(offsets) // 2]
    errors = [abs(offset - median_offset) for offset in offsets]
    displaced_count = sum(error > MAX_OFFSET_S for error in errors)
    resume_time = min(input_times.values()) + PAUSE_END_S - 1
    missing_count = sum(
        input_time > resume_time and data not in output_times
        for data, input_time in input_times.items()
    )
    return (
        displaced_count == missing_count == 0,
        "expected no displaced audio packet and none missing after the pause, got "
        f"displaced_count={displaced_count}, max_offset_s={max(errors):.2f}, "
        f"missing_count={missing_count}",
    )


harness.run_test(check_promise, cabinet_count=3)
