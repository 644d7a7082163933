#!/usr/bin/python3
"""LL-2, PLAY-4: a request for the last preload hint of a playlist that `channel end` has ended.

--control requests the whole segment with the same number.
"""

import re

import harness


def check_hint(build_directory, is_control):
    with harness.start_cluster(build_directory) as cluster:
        cluster.publish_frames("live", cluster.create_channel("live", "--low-latency"), 120)
        host, prefix = cluster.list_hosts()[0], "/live/live/source/"
        playlist = harness.fetch_path(host, prefix + "playlist.m3u8?_HLS_msn=1").text
        hint = re.search(r'PRELOAD-HINT:TYPE=PART,URI="([^"]+)"', playlist)[1]
        cluster.run_command("channel", "end", "live")
        harness.wait_until(
            lambda: "ENDLIST" in harness.fetch_path(host, prefix + "playlist.m3u8").text,
            15, "the playlist ends")
        name = hint.split(".")[0] + ".seg" if is_control else hint
        response = harness.fetch_path(host, prefix + name)
        return (response.status == 404, f"404 for {name}",
                f"{response.status} {response.code} after {response.duration_s:.1f} s")


harness.run_test(check_hint)
