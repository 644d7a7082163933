#!/usr/bin/python3
"""ING-11, P26: `vmesh publish --loop` with a file that starts at a recovery point.

--control loops the same open-GOP video from its IDR picture.
"""

import harness


def check_pictures(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.mp4"), 10, ["-x264-params", "open-gop=1"])
    first_number = 0 if is_control else 60
    if not is_control:
        harness.run_command(["ffmpeg", "-v", "error", "-ss", 2, "-i", path, "-c", "copy",
                             path := cluster.get_path("excerpt.mp4")])
    expected = 2 * list(range(first_number, 300))
    key = cluster.create_channel("loop")
    cluster.run_vmesh("publish", "loop", "--key", key, "--input", path, "--loop",
                      "--frames", len(expected) + 90)
    numbers = {name: [number for _, number in pictures][:len(expected)]
               for name, pictures in harness.decode_renditions("loop").items()}
    if any(len(values) < len(expected) for values in numbers.values()):
        raise RuntimeError(f"a rendition has fewer than {len(expected)} pictures")
    summary = "; ".join(f"{name}: {harness.format_runs(numbers[name], 20)}" for name in numbers)
    return (all(values == expected for values in numbers.values()),
            f"expected {harness.format_runs(expected)} in every rendition, got {summary}")


harness.run_test(check_pictures)
