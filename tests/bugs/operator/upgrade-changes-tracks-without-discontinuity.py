#!/usr/bin/python3
"""A playlist must have a discontinuity wherever the tracks of its initialization segment change.

Trigger: the upgrade from 0.2.0 stops an RTMP broadcast without audio in mid-segment.
Control: the tested build also writes the data. Needs ffmpeg.
Needs VMESH_0_2_0_DIRECTORY.
"""

import re
import subprocess
import time

from harness import Cluster, fetch_path, get_release_0_2_0, list_segments, print_step, run_test
from harness import wait_until

ENCODER_OPTIONS = (
    "-re -f lavfi -i testsrc2=s=256x144:r=30 -t 20 -c:v libx264 -tune zerolatency -g 60"
)


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program if is_control else get_release_0_2_0(), root_directory / "mesh")
    node = cluster.start_cluster("1,1,1").get_process("c1-n1")
    stream_key = cluster.create_channel("final", "--codec", "h264", "--ladder", "72p:100000:500")
    url = f"rtmp://{node['host']}/live/final?key={stream_key}"
    argv = ["ffmpeg", "-nostdin", "-v", "quiet", *ENCODER_OPTIONS.split(), "-f", "flv", url]
    with subprocess.Popen(argv):
        wait_until(lambda: len(list_segments(node, "final/72p")) == 2, "two segments")
        time.sleep(0.8)
        cluster.run_command("cluster", "down")
    cluster.program = program
    cluster.run_command("cluster", "up")
    wait_until(lambda: len(list_segments(node, "final/72p")) == 3, "the interrupted segment")

    playlist = fetch_path(node, "final/72p/playlist.m3u8")[1].decode()
    unmarked_change_count = 0
    for section in playlist.split("#EXT-X-DISCONTINUITY\n"):
        uris = re.findall(r'#EXT-X-MAP:URI="(.*?)"', section)
        track_counts = [fetch_path(node, f"final/72p/{uri}")[1].count(b"tkhd") for uri in uris]
        print_step(f"track_counts={track_counts} between discontinuities")
        unmarked_change_count += len(set(track_counts)) > 1
    return {"unmarked_change_count": 0}, {"unmarked_change_count": unmarked_change_count}


if __name__ == "__main__":
    run_test(check_promise)
