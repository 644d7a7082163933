#!/usr/bin/python3
"""VID-8: a clip whose audio is 0.4 s longer than its video is followed by more media.

Case "loop" is `vmesh publish --loop`. Case "srt" sends five MPEG-TS files, each with its own
timestamps, in one SRT session. --control makes both tracks equally long.
"""

import harness

CLIP_COUNT, VIDEO_SECONDS = 5, 4
MAX_DELAY_MS = 100
# In each clip, this frame and this AAC packet (after one priming packet) both start at 2.133 s.
FRAME_INDEX, PACKET_INDEX = 64, 101


def measure_audio_delays(channel, paths):
    """Return, by rendition, how many ms each clip's audio is behind its video."""
    packets = {harness.read_audio_packets(path)[PACKET_INDEX] for path in paths}
    delays = {}
    for rendition, pictures in harness.decode_renditions(channel).items():
        picture_times = [
            time for time, number in pictures if number in range(FRAME_INDEX, 120 * CLIP_COUNT, 120)
        ]
        audio_times = [
            sample.time
            for segment in harness.fetch_segments(channel, rendition)
            for sample in segment.audio
            if sample.data in packets
        ]
        delays[rendition] = [
            round(1000 * (audio - picture)) for audio, picture in zip(audio_times, picture_times)
        ]
        if len(delays[rendition]) < CLIP_COUNT:
            raise RuntimeError(
                f"{channel}/{rendition} has {len(delays[rendition])} clips, expected {CLIP_COUNT}"
            )
    return delays


def check_synchronization(cluster, is_control):
    audio_seconds = VIDEO_SECONDS + (0 if is_control else 0.4)
    clip = harness.create_clip(
        cluster.get_path("clip.mp4"), VIDEO_SECONDS, audio_seconds=audio_seconds
    )
    cluster.run_vmesh(
        "publish",
        "loop",
        "--key",
        cluster.create_channel("loop"),
        "--input",
        clip,
        "--loop",
        "--duration",
        "22s",
    )
    delays = {"loop": measure_audio_delays("loop", [clip])}

    paths = [
        harness.create_clip(
            cluster.get_path(f"{index}.ts"),
            VIDEO_SECONDS,
            first_number=120 * index,
            audio_seconds=audio_seconds,
        )
        for index in range(CLIP_COUNT)
    ]
    packets = [
        packet
        for index, path in enumerate(paths)
        for packet in harness.read_ts_packets(path, audio_seconds * index)
    ]
    if not harness.publish_srt("srt", cluster.create_channel("srt"), packets):
        raise RuntimeError("the SRT connection closed")
    delays["srt"] = measure_audio_delays("srt", paths)
    holds = all(
        abs(delay) <= MAX_DELAY_MS
        for case in delays.values()
        for values in case.values()
        for delay in values
    )
    return (
        holds,
        f"expected each clip's audio within {MAX_DELAY_MS} ms of its video, got delays in ms of "
        f"{delays}",
    )


harness.run_test(check_synchronization)
