#!/usr/bin/python3
"""A recording must close an ad break whose end expired while no recorder ran.

With --control, the retention covers the recorder's absence.
"""

import contextlib
import pathlib
import subprocess

import harness


@contextlib.contextmanager
def start_command(cluster, *arguments):
    command = [cluster.program, *arguments, "--dir", cluster.mesh_directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
        try:
            yield child
        finally:
            child.kill()


def check_tags(cluster, is_control):
    path = harness.create_clip(cluster.get_path("clip.mp4"), 56, fps=10, options=["-g", 20])
    retention = "600s" if is_control else "10s"
    key = cluster.create_channel("final", "--record", "true", "--retention", retention)
    directory = pathlib.Path(cluster.get_path("recordings"))
    recorder_arguments = ["recorder", "--destination", f"file://{directory}"]

    def read_playlist():
        return "".join(path.read_text() for path in directory.glob("final/*/source/playlist.m3u8"))

    with start_command(cluster, "publish", "final", "--input", path, "--key", key) as publisher:
        with start_command(cluster, *recorder_arguments):
            harness.wait_until(read_playlist, "the first segment")
            cluster.run_vmesh("channel", "cue", "final", "halftime", "--duration", 10)
            harness.wait_until(lambda: "CUE-OUT" in read_playlist(), "the break")
        publisher.wait()
    cluster.run_vmesh("channel", "end", "final")
    with start_command(cluster, *recorder_arguments):
        harness.wait_until(lambda: "ENDLIST" in read_playlist(), "the recording's end")
    tag_count = read_playlist().count("#EXT-X-CUE-IN")
    return tag_count == 1, f"expected one EXT-X-CUE-IN, got tag_count={tag_count}"


harness.run_test(check_tags, cabinet_count=3)
