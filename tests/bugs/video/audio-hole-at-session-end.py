#!/usr/bin/python3
"""VID-6: a session's audio ends 0.8 s before its video, and a second session follows at once.

--control makes both tracks equally long. --browser also measures the player page in Chromium.
"""

import contextlib
import sys
import time

import harness

MAX_HOLE_SECONDS = 0.25


def check_tracks(cluster, is_control):
    clips = [
        harness.create_clip(
            cluster.get_path("first.flv"), 12.6, audio_seconds=12.6 if is_control else 11.8
        ),
        harness.create_clip(cluster.get_path("second.flv"), 14, first_number=378),
    ]
    key = cluster.create_channel("tail", "--low-latency")
    player_summary = ""
    with harness.open_player(
        "tail", cluster.directory
    ) if "--browser" in sys.argv else contextlib.nullcontext() as driver:
        for clip in clips:
            harness.run_command(
                [
                    "ffmpeg",
                    "-v",
                    "error",
                    "-re",
                    "-i",
                    clip,
                    "-c",
                    "copy",
                    "-f",
                    "flv",
                    f"rtmp://{harness.HOST}/live/tail?key={key}",
                ],
                timeout=60,
            )
        if driver:
            times = [row[0] for row in driver.execute_script("return shownFrames")] + [time.time()]
            freeze_s = max(b - a for a, b in zip(times, times[1:]))
            player_summary = f"; the page's longest freeze was {freeze_s:.1f} s"
    time.sleep(3)
    holds, results = True, []
    for rendition in harness.RENDITIONS:
        segments = harness.fetch_segments("tail", rendition)
        audio = [sample for segment in segments for sample in segment.audio]
        hole_seconds = max(
            after.time - before.time - before.duration for before, after in zip(audio, audio[1:])
        )
        sequences = [segment.sequence for segment in segments if not segment.audio]
        holds &= not sequences and hole_seconds <= MAX_HOLE_SECONDS
        results.append(
            f"{rendition}: no audio in segments {sequences}, hole of {hole_seconds:.2f} s"
        )
    return (
        holds,
        f"expected audio in every segment and no hole over {MAX_HOLE_SECONDS} s, got "
        + "; ".join(results)
        + player_summary,
    )


harness.run_test(check_tracks)
