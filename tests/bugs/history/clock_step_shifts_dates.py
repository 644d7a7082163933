#!/usr/bin/python3
"""A broadcast's dates must be the ingest node's clock at its start, plus media time.

One node's clock is a day ahead while it accepts a short broadcast. The clock is corrected, the
channel is ended, and another node accepts the next broadcast. The control omits the clock step.
"""

import json
import re
import subprocess
import time
from datetime import datetime

import harness
from harness import Cluster, fetch, wait_until


def publish_video(node, key):
    url = f"rtmp://{node['host']}:{node['rtmp_port']}/live/match?key={key}"
    command = ("ffmpeg -v error -re -f lavfi -i testsrc2=s=160x90:r=30 -t 3 -c:v libx264 "
               "-preset ultrafast -pix_fmt yuv420p -g 60 -f flv")
    subprocess.run([*command.split(), url], check=True, stdin=subprocess.DEVNULL, timeout=30)


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 3, 1) as cluster:
        first_node, second_node, _ = cluster.nodes
        cluster.enable_clock_steps([first_node])
        key = json.loads(cluster.run_command("channel", "create", "match", "--json", "--codec",
                                             "h264", "--ladder", "90p:100000"))["stream_key"]

        def get_date_error(name):
            def find_date():
                body = fetch(second_node, f"match/{name}/playlist.m3u8")[1]
                return re.search(r"DATE-TIME:(.*)", body.decode())
            date = wait_until(find_date, 15, f"a date in {name}")[1]
            return datetime.fromisoformat(date).timestamp() - time.time()

        cluster.step_clock(first_node, 0 if is_control else 86400)
        time.sleep(2)
        publish_video(first_node, key)
        cluster.step_clock(first_node, 0)
        get_date_error("source")
        cluster.run_command("channel", "end", "match")
        time.sleep(2)
        publish_video(second_node, key)
        error_s = get_date_error("source.2")
        return abs(error_s) < 60, "dates within 60 s of every clock", f"{error_s:+.0f} s"


harness.run_script(check_promise)
