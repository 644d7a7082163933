"""`vmesh watch` against a mock node, which can break each promise."""

import http.server
import threading

import pytest

from support.codec import Encoder, get_initial_state

SEGMENT_COUNT = 3


def encode_rendition(rendition, bitrate_bps, resets_state=False):
    encoder = Encoder("final", rendition, bitrate_bps, fps=1)
    files = {}
    for sequence in range(SEGMENT_COUNT):
        if resets_state:
            encoder.state = get_initial_state("final", rendition)
        payloads = [b"first %d" % sequence, b"second %d" % sequence]
        body = encoder.encode_segment(sequence, 7, 2 * sequence, payloads, [5, 5])
        files[f"{rendition}/{sequence}.seg"] = body
    return files


def format_playlist(segment_count):
    entries = "".join(f"#EXTINF:2.000,\n{sequence}.seg\n" for sequence in range(segment_count))
    return f"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:0\n{entries}".encode()


@pytest.fixture
def files():
    """Maps a request target below /live/final/ to the body that the mock node serves."""
    return {
        "index.m3u8": b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=8000\n720p/playlist.m3u8\n",
        "720p/playlist.m3u8": format_playlist(2),
        "720p/playlist.m3u8?_HLS_msn=2": format_playlist(3),
        **encode_rendition("source", 0),
        **encode_rendition("720p", 8000),
    }


@pytest.fixture
def run_watch(vmesh, files):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = files.get(self.path.removeprefix("/live/final/"), b"")
            if isinstance(body, list):  # Successive responses.
                body = body.pop(0) if len(body) > 1 else body[0]
            self.send_response(200 if body else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        arguments = ["--node", f"127.0.0.1:{server.server_port}", "--segments", SEGMENT_COUNT]
        arguments += ["--rendition=720p", "--duration=20s"]
        yield lambda status: vmesh.run_command("watch", "final", *arguments, expected_status=status)
        server.shutdown()


def test_correct_segments_pass(run_watch):
    assert "3 segments verified" in run_watch(0)


def rename_renditions(files):
    """Serve only 720p.3 and source.2, and return the join that offers them."""
    for path in list(files):
        files[path.replace("720p/", "720p.3/").replace("source/", "source.2/")] = files.pop(path)
    return b"#EXTM3U\nsource.2/playlist.m3u8\n720p.3/playlist.m3u8\n"


def test_names_of_a_later_broadcast_come_from_the_join(run_watch, files):
    files["index.m3u8"] = rename_renditions(files)
    assert "3 segments verified" in run_watch(0)


def test_watch_continues_with_the_next_broadcast(run_watch, files):
    first_broadcast = {path: body for path, body in files.items() if "/2.seg" not in path}
    next_join = rename_renditions(files)
    files.update(first_broadcast)
    files["index.m3u8"] = [files["index.m3u8"], next_join]
    files["720p/playlist.m3u8?_HLS_msn=2"] = format_playlist(2) + b"#EXT-X-ENDLIST\n"
    files["720p.3/playlist.m3u8"] = b"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:2\n#EXTINF:2.000,\n2.seg\n"
    assert "720p.3   segment 2" in run_watch(0)


def test_one_flipped_bit_fails(run_watch, files):
    body = bytearray(files["720p/1.seg"])
    body[200] ^= 1
    files["720p/1.seg"] = body
    assert "wrong_bytes" in run_watch(1)


def test_valid_segments_of_different_chains_fail(run_watch, files):
    files.update(encode_rendition("720p", 8000, resets_state=True))
    assert "broken_chain" in run_watch(1)


def test_missing_listed_segment_fails(run_watch, files):
    del files["720p/1.seg"]
    assert "segment_lost" in run_watch(1)


def test_video_channel_is_refused_with_its_codec(run_watch, files):
    files["720p/playlist.m3u8"] = b'#EXTM3U\n#EXT-X-MAP:URI="init.mp4"\n#EXTINF:2.000,\n0.m4s\n'
    assert "codec_mismatch: the channel has codec=h264" in run_watch(1)


def test_playlist_that_goes_backwards_fails(run_watch, files):
    files["720p/playlist.m3u8?_HLS_msn=2"] = format_playlist(1)
    assert "playlist_regressed" in run_watch(1)
