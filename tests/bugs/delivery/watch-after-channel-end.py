#!/usr/bin/python3
"""CLI-9: `vmesh watch` verifies a healthy live channel, also in its second broadcast."""

import time

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        key = cluster.create_channel("final")
        cluster.publish_frames("final", key, 60)
        if not is_control:
            cluster.run_command("channel", "end", "final")
        cluster.start_publisher("final", key)
        time.sleep(5)
        if cluster.show_channel("final")["state"] != "live":
            raise harness.SetupError("the channel is not live")
        result = cluster.run_command("watch", "final", "--duration", "8s", check=False)
        last_line = (result.stdout + result.stderr).splitlines()[-1]
        return (
            result.returncode == 0,
            "exit status 0 with verified segments",
            f"exit status {result.returncode}, {last_line}",
        )


harness.run_test(check_promise)
