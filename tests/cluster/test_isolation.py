"""One publisher must not affect other channels or later sessions."""

import datetime
import time

from support.video import decode_indexes, fetch_body, fetch_playlist, generate_clip, run_program

MAX_LEAD_S = 10


def test_ffmpeg_without_real_time_input_is_paced_and_loses_no_frame(cluster, channel, tmp_path):
    node, clip_path = cluster.nodes[0], tmp_path / "clip.mp4"
    generate_clip(clip_path, 18, size="160x90", fps="10", gop=20)
    url = f"rtmp://{node['host']}/live/final?key={channel.stream_key}"
    # With filler data, much of the stream is still in ffmpeg's socket when the program exits.
    options = "-c:a copy -g 20 -sc_threshold 0 -c:v libx264 -b:v 3M -maxrate 3M -bufsize 1M"
    options += " -x264-params nal-hrd=cbr -f flv"
    run_program("ffmpeg", "-v", "error", "-i", clip_path, *options.split(), url)
    last = fetch_playlist(node, "final/source", 8)[-1]
    assert datetime.datetime.fromisoformat(last.date).timestamp() < time.time() + MAX_LEAD_S
    bodies = [fetch_body(node, f"final/source/{sequence}.m4s") for sequence in range(9)]
    assert decode_indexes(last.initialization + b"".join(bodies)) == list(range(180))
