#!/usr/bin/python3
"""VID-8: one RTMP video message, at 4.5 s, has a timestamp 1.5 s too high. All others are correct.

--control leaves that timestamp unchanged.
"""

import harness

MAX_DELAY_MS = 100
# This frame and this AAC packet (after one priming packet) both start at 38.4 s.
FRAME_NUMBER, PACKET_INDEX = 1152, 1801


def check_synchronization(cluster, is_control):
    clip = harness.create_clip(cluster.get_path("clip.flv"), 40, ["-bf", 0])
    tags = harness.read_flv_tags(clip)
    if not is_control:
        next(tag for tag in tags if tag.type == 9 and tag.timestamp_ms > 4500).timestamp_ms += 1500
    if error := harness.publish_rtmp("outlier", cluster.create_channel("outlier"), tags):
        return False, f"expected no interruption, got {error}"
    packet = harness.read_audio_packets(clip)[PACKET_INDEX]
    delays_ms = {}
    for rendition, pictures in harness.decode_renditions("outlier").items():
        audio_time = next(
            sample.time
            for segment in harness.fetch_segments("outlier", rendition)
            for sample in segment.audio
            if sample.data == packet
        )
        delays_ms[rendition] = round(
            1000 * (next(time for time, number in pictures if number == FRAME_NUMBER) - audio_time)
        )
    return (
        all(abs(delay) <= MAX_DELAY_MS for delay in delays_ms.values()),
        f"expected the video within {MAX_DELAY_MS} ms of the audio 34 s after the outlier, got "
        f"delays in ms of {delays_ms}",
    )


harness.run_test(check_synchronization)
