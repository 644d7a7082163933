#!/usr/bin/python3
"""CLI-9: a running `vmesh watch` meets `channel end` and the next broadcast.

It must either exit or follow that broadcast. --control omits `channel end`.
"""

import subprocess

import harness


def check_watch(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("live")
        cluster.publish_frames("live", key, 120)
        output_path = cluster.temporary_directory / "watch.txt"
        with output_path.open("w") as output:
            viewer = cluster.start_command("watch", "live", "--rendition", "360p", "--json",
                                           "--segments", "5", stdout=output)
        harness.wait_until(output_path.read_text, 15, "watch verifies a segment")
        if not is_control:
            cluster.run_command("channel", "end", "live")
        cluster.publish_frames("live", key, 360)
        try:
            viewer.wait(10)
        except subprocess.TimeoutExpired:
            pass
        segment_count = output_path.read_text().count('"segment"')
        return (viewer.poll() is not None, "watch exits at ENDLIST, or after 5 of the 8 segments",
                f"exit_status={viewer.poll()}, segment_count={segment_count}")


harness.run_test(check_watch)
