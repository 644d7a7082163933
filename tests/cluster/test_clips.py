"""GET /live/CHANNEL/index.m3u8?start=TIME&end=TIME."""

import json
import re
from datetime import datetime, timedelta, timezone
from urllib.parse import urlencode

from support.signing import SigningKey, fetch_answer, get_error_code, list_urls, open_session
from support.video import (
    RENDITIONS,
    Publisher,
    create_frames,
    create_video_channel,
    decode_indexes,
    generate_clip,
    run_program,
)
from support.viewer import get_live_url

FPS = 10


def get_clip_url(node, start, end, **parameters):
    query = urlencode(dict(start=start.isoformat(), end=end.isoformat(), **parameters))
    return get_live_url(node, f"final/index.m3u8?{query}")


def test_clip_of_signed_channel_has_the_segments_between_its_times(cluster, clip_path):
    key = SigningKey(cluster)
    channel = create_video_channel(cluster, options=["--playback", "signed"])
    frames = create_frames(generate_clip(clip_path, 20, size="256x144", fps=FPS, gop=2 * FPS))
    Publisher(channel, cluster.nodes[0], frames, speed=8).start().join()
    cluster.run_command("channel", "end", "final")
    session = open_session(cluster.nodes[0], key)
    path = f"{session}/source/playlist.m3u8?rewind=1"
    rewind = fetch_answer(get_live_url(cluster.nodes[0], path))
    first = datetime.fromisoformat(re.search(r"DATE-TIME:(.*)", rewind.body.decode())[1])
    first = first.astimezone(timezone(timedelta(hours=2)))
    start, end, token = first + timedelta(seconds=3), first + timedelta(seconds=7), key.sign_token()

    for node in cluster.nodes:
        assert get_error_code(get_clip_url(node, start, end)) == "token_required"
        open_session(node, key)
        urls = list_urls(get_clip_url(node, start, end, token=token))
        assert tuple(url.split("/")[-2] for url in urls) == RENDITIONS
        for url in urls:
            assert fetch_answer(url).body.endswith(b"#EXT-X-ENDLIST\n")
            assert [uri.split("/")[-1] for uri in list_urls(url)] == ["1.m4s", "2.m4s", "3.m4s"]
        assert get_error_code(re.sub("/_[0-9a-f]+/", "/", urls[0])) == "token_required"
    command = ["-i", get_clip_url(node, start, end, token=token), *"-map 0:v:1 -c copy".split()]
    data = run_program("ffmpeg", "-v", "error", *command, "-f", "mpegts", "-")
    assert decode_indexes(data) == list(range(2 * FPS, 8 * FPS))

    hour = timedelta(hours=1)
    assert get_error_code(get_clip_url(node, start + hour, end + hour, token=token)) == "clip_empty"
    for query, cause in [
        ("start=2027-01-10T14:00:00Z", "end=, expected an RFC 3339 time"),
        ("start=yesterday&end=2027-01-10T14:00:00Z", "start=yesterday"),
        ("start=2027-01-10T14:00:00Z&end=2027-01-10T15:00:00+01:00", "a time after start"),
    ]:
        response = fetch_answer(get_live_url(node, f"final/index.m3u8?{query}&token={token}"))
        assert response.status == 400 and cause in json.loads(response.body)["message"]
