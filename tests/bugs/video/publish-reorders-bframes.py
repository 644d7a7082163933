#!/usr/bin/python3
"""P26, ING-11: `vmesh publish` reads B-frames as Matroska from a pipe, as a raw .h264 file, and as
AVI.

--control encodes without B-frames.
"""

import subprocess

import harness

FRAME_COUNT = 180


def check_order(cluster, is_control):
    options = ["-bf", 0] if is_control else []
    holds, results = True, []
    for name, file_name in (
        ("matroska-pipe", "clip.mkv"),
        ("raw-file", "clip.h264"),
        ("avi-file", "clip.avi"),
    ):
        path = harness.create_clip(
            cluster.get_path(file_name),
            FRAME_COUNT / 30,
            options,
            audio_seconds=0 if name == "raw-file" else None,
        )
        command = [
            cluster.program,
            "publish",
            name,
            "--key",
            cluster.create_channel(name),
            "--dir",
            cluster.mesh_directory,
            "--input",
        ]
        if name == "matroska-pipe":
            with subprocess.Popen(
                [
                    "ffmpeg",
                    "-v",
                    "error",
                    "-nostdin",
                    "-re",
                    "-i",
                    path,
                    "-c",
                    "copy",
                    "-f",
                    "matroska",
                    "-",
                ],
                stdout=subprocess.PIPE,
            ) as muxer:
                status = subprocess.run(
                    [*command, "-"], stdin=muxer.stdout, capture_output=True, timeout=60
                ).returncode
        else:
            status = subprocess.run([*command, path], capture_output=True, timeout=60).returncode
        if status != 0:
            holds = False
            results.append(f"{name}: refused")
            continue
        renditions = {
            rendition: [number for _, number in pictures]
            for rendition, pictures in harness.decode_renditions(name).items()
        }
        holds &= all(numbers == list(range(FRAME_COUNT)) for numbers in renditions.values())
        results.append(f"{name} 180p: {harness.format_runs(renditions['180p'], 9)}")
    return holds, f"expected frames 0-{FRAME_COUNT - 1} in order, got " + "; ".join(
        results
    )


harness.run_test(check_order)
