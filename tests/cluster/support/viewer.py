"""HLS viewers, and the record of what they received."""

import contextlib
import http.client
import itertools
import re
from typing import NamedTuple
from urllib.parse import urljoin, urlsplit

from support.waiting import BackgroundTask, wait_until

RETRYABLE_STATUSES = (None, 503)


class Response(NamedTuple):
    status: int | None  # None after a transport failure.
    headers: http.client.HTTPMessage | None = None
    body: bytes = b""


def fetch_url(
    url, method="GET", body=None, timeout_s=5, redirect_limit=4, context=None, headers=None
):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=context)
    try:
        with contextlib.closing(connection):
            connection.request(method, url.split(parts.netloc, 1)[1], body, headers or {})
            response = connection.getresponse()
            result = Response(response.status, response.headers, response.read())
    except (OSError, http.client.HTTPException):
        return Response(None)
    if "Location" in result.headers and redirect_limit:
        target = urljoin(url, result.headers["Location"])
        return fetch_url(target, method, body, timeout_s, redirect_limit - 1, context)
    return result


def get_live_url(node, path):
    return f"http://{node['host']}:{node['http_port']}/live/{path}"


def fetch_definitive(node, path):
    """Retry until the node gives an answer other than 503."""

    def try_fetch():
        response = fetch_url(get_live_url(node, path))
        return response.status not in RETRYABLE_STATUSES and response

    return wait_until(try_fetch, f"an answer for {path} at {node['id']}")


def get_listed_range(playlist):
    text = playlist.decode()
    first = int(re.search(r"^#EXT-X-MEDIA-SEQUENCE:(\d+)$", text, re.MULTILINE)[1])
    numbers = [int(number) for number in re.findall(r"^(\d+)\.seg", text, re.MULTILINE)]
    listed = range(first, first + text.count("#EXTINF:"))
    assert numbers == list(listed), text
    return listed


class RenditionRecord:
    """The segments of one rendition that any viewer received."""

    def __init__(self, channel_name, rendition):
        self.path = f"{channel_name}/{rendition}"
        self.segments = {}  # Maps a sequence to its first Response.

    def record_segment(self, node, sequence, response):
        context = f"{self.path}/{sequence}.seg at {node['id']}"
        assert response.status == 200, f"{context} is listed, but has status={response.status}"
        first = self.segments.setdefault(sequence, response)
        assert response.body == first.body, f"{context} is a second version"
        assert response.headers["ETag"] == first.headers["ETag"], f"{context} has a second ETag"


class Viewer(BackgroundTask):
    """Follows a rendition, and sends each reload to the next of `nodes`.

    With one node it uses blocking reloads. With several, it sends no _HLS_msn, so only the read
    barrier keeps its playlists from going backwards.
    """

    def __init__(self, record, nodes):
        super().__init__()
        self.record, self.nodes = record, nodes
        self.listed = range(0)
        self.next_sequence = None

    def run(self):
        for node in itertools.cycle(self.nodes):
            if self.stop_event.wait(0.1):
                return
            if self._reload_playlist(node):
                self._fetch_segments(node)

    def _fetch(self, node, name):
        url = get_live_url(node, f"{self.record.path}/{name}")
        return fetch_url(url, timeout_s=3 if len(self.nodes) == 1 else 1)

    def _reload_playlist(self, node):
        is_blocking = len(self.nodes) == 1 and self.listed
        query = f"?_HLS_msn={self.next_sequence}" if is_blocking else ""
        response = self._fetch(node, "playlist.m3u8" + query)
        if response.status in RETRYABLE_STATUSES or (response.status == 404 and not self.listed):
            return False
        context = f"playlist of {self.record.path} at {node['id']}"
        assert response.status == 200, f"{context} has status={response.status}"
        listed = get_listed_range(response.body)
        assert listed.start >= self.listed.start and listed.stop >= self.listed.stop, (
            f"{context} went from {self.listed} to {listed}"
        )
        self.listed = listed
        if self.next_sequence is None and listed:
            self.next_sequence = listed.start
        return bool(listed)

    def _fetch_segments(self, node):
        while self.next_sequence < self.listed.stop:
            response = self._fetch(node, f"{self.next_sequence}.seg")
            if response.status in RETRYABLE_STATUSES:
                return
            self.record.record_segment(node, self.next_sequence, response)
            self.next_sequence += 1


def fetch_public_route(process, path):
    """Requests `path` at the admin port, without credentials."""
    return fetch_url(f"http://{process['host']}:9090{path}")
