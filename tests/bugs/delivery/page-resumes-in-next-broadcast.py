#!/usr/bin/python3
"""PAGE-4: after a long pause, the page continues where the viewer paused.

During the pause the broadcast ends and the next one begins. The control has no next broadcast.
"""

import time

import harness


def check_promise(build_directory, is_control):
    with harness.start_cluster(build_directory, "--cabinet-sizes", "1,1,1") as cluster:
        options = ("--input", harness.create_clip(cluster), "--loop")
        key = cluster.create_channel("final", "--codec", "h264", ladder="96p:100000")
        cluster.start_publisher("final", key, *options)
        with harness.start_chromium(cluster) as driver:
            driver.get(f"http://{cluster.list_hosts()[0]}:8080/play/final")
            harness.wait_until(
                lambda: harness.get_page_state(driver)["status"] == "Live", 60, "playback"
            )
            time.sleep(3)
            driver.execute_script("document.querySelector('video').pause()")
            time.sleep(16)
            before = harness.get_page_state(driver)
            cluster.run_command("channel", "end", "final")
            if not is_control:
                cluster.start_publisher("final", key, *options)
            time.sleep(12)
            driver.execute_script("document.querySelector('video').play()")
            time.sleep(5)
            after = harness.get_page_state(driver)
        limit = int(before["segment"]) + 6
        return int(after["segment"]) <= limit, f"a segment up to {limit}, 5 s after resuming", after


harness.run_test(check_promise)
