#!/usr/bin/python3
"""A few late timestamps in a 30 fps RTMP input pause 720p for the rest of the broadcast.

Between 2 s and 22 s, every 7th picture is stamped 30 ms late. The control input is regular.
The cluster and the ladder have their default settings.
"""

import subprocess
import time

from harness import log_message, require_condition, run_script

DURATION_S = 70


def delay_timestamps(path):
    """Rewrite the FLV file at `path`, and return the number of delayed pictures."""
    data = bytearray(path.read_bytes())
    offset, picture_count, delayed_count = 13, 0, 0
    while offset < len(data):
        time_ms = int.from_bytes(data[offset + 4 : offset + 7], "big")
        if data[offset] == 9:
            picture_count += 1
            if 2000 < time_ms < 22000 and picture_count % 7 == 0:
                data[offset + 4 : offset + 7] = (time_ms + 30).to_bytes(3, "big")
                delayed_count += 1
        offset += 15 + int.from_bytes(data[offset + 1 : offset + 4], "big")
    path.write_bytes(data)
    return delayed_count


def run_scenario(cluster, is_control):
    clip_path = cluster.root / "clip.flv"
    subprocess.check_call(
        [
            "ffmpeg",
            "-nostdin",
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            "smptebars=s=1280x720:r=30",
            "-f",
            "lavfi",
            "-i",
            "sine",
            "-t",
            str(DURATION_S),
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-pix_fmt",
            "yuv420p",
            "-g",
            "60",
            "-c:a",
            "aac",
            clip_path,
        ]
    )
    if not is_control:
        log_message(f"delayed_picture_count={delay_timestamps(clip_path)}")
    cluster.start_cluster(4, uses_timer_encoders=False)
    stream_key = cluster.create_channel("final", "--codec", "h264", ladder=None)
    sender = subprocess.Popen(
        [
            "ffmpeg",
            "-nostdin",
            "-v",
            "error",
            "-re",
            "-i",
            clip_path,
            "-c",
            "copy",
            "-f",
            "flv",
            f"rtmp://127.77.1.1/live/final?key={stream_key}",
        ]
    )
    time.sleep(DURATION_S - 8)
    require_condition(sender.poll() is None, "ffmpeg has exited")
    status = cluster.show_channel("final")
    for node_id in cluster.node_ids:
        for event in cluster.read_events(node_id):
            if event["event"] in ("rendition_paused", "rendition_resumed", "lease_lost"):
                log_message(
                    f"{event['time']} {event['event']} {event.get('rendition')} "
                    f"{event.get('detail')}"
                )
    results = {
        rendition["name"]: (
            rendition["state"],
            rendition["next_sequence"],
            cluster.fetch_path("c1-n1", f"final/{rendition['name']}/playlist.m3u8")[0],
        )
        for rendition in status["renditions"].values()
    }
    return (
        all(http_status == 200 for _, _, http_status in results.values()),
        "every rendition is served 40 s after the last late timestamp",
        f"(state, next_sequence, playlist status)={results}",
    )


run_script(run_scenario)
