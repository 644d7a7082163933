"""Stock HTTP/2 clients at a node's HTTPS port."""

import subprocess

from support.video import create_video_channel, fetch_body, generate_clip
from support.waiting import LIVENESS_TIMEOUT_S


def run_client(*arguments):
    return subprocess.check_output(arguments, timeout=LIVENESS_TIMEOUT_S)


def test_curl_and_h2load_get_the_same_responses_as_over_http_1_1(cluster, clip_path, start_ffmpeg):
    generate_clip(clip_path, 2)
    channel, node = create_video_channel(cluster, options=["--low-latency"]), cluster.nodes[0]
    start_ffmpeg("rtmp", node, channel)
    fetch_body(node, "final/source/playlist.m3u8?_HLS_msn=0")
    directory_url = f"https://{node['host']}:{node['https_port']}/live/final/source"
    curl = ["curl", "-sS", "--noproxy", "*", "--cacert", cluster.directory / "https-ca.pem"]
    curl += ["-w", "%{http_version} %{http_code}"]
    segment, part = (fetch_body(node, f"final/source/{name}") for name in ("0.m4s", "0.1.m4s"))
    for option, version in [("--http2", b"2"), ("--http1.1", b"1.1")]:
        for arguments, body, status in [
            ([f"{directory_url}/0.m4s"], segment, b" 200"),
            ([f"{directory_url}/0.1.m4s"], part, b" 200"),
            ([f"{directory_url}/0.m4s", "--range", "5-99"], segment[5:100], b" 206"),
            ([f"{directory_url}/0.m4s", "--data", "x", "-o", "/dev/null"], b"", b" 405"),
        ]:
            assert run_client(*curl, option, *arguments) == body + version + status

    report = run_client("h2load", "-n400", "-c2", "-m100", "-w14", f"{directory_url}/0.m4s")
    assert b"Application protocol: h2" in report
    assert b"400 succeeded" in report
    assert f"({400 * len(segment)}) data".encode() in report
