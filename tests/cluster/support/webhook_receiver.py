"""An HTTP server that verifies webhooks as the Standard Webhooks specification describes."""

import base64
import contextlib
import hashlib
import hmac
import http.server
import json
import threading
import time

from support.waiting import wait_until

TIMESTAMP_TOLERANCE_S = 300


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status, headers = self.server.receiver.handle_request(self.headers, body)
        with contextlib.suppress(OSError):
            self.send_response(status)
            for name, value in {"Content-Length": "0", **headers}.items():
                self.send_header(name, value)
            self.end_headers()

    def log_message(self, *_):
        pass


class WebhookReceiver(contextlib.AbstractContextManager):
    """Answers `status`, with `headers`. While `is_responsive` is clear, requests wait."""

    def __init__(self, status=200, headers=None):
        self.status, self.headers = status, headers or {}
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self.id = self.secret = None
        self.request_count = 0
        self.events = {}  # The accepted ones by id, in the order of their first arrival.
        self.arrival_times = {}
        self._errors = []
        self._lock = threading.Lock()
        self._server = _Server(("127.0.0.1", 0), _Handler)
        self._server.receiver = self
        self.url = f"http://127.0.0.1:{self._server.server_port}/events"
        threading.Thread(target=self._server.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.is_responsive.set()
        self._server.shutdown()
        self._server.server_close()
        assert not self._errors

    def register(self, cluster, url=None):
        webhook = cluster.run_json_command("webhook", "create", url or self.url)
        self.id, self.secret = webhook["id"], webhook["secret"]
        return self

    def handle_request(self, headers, body):
        event_id, timestamp = headers["webhook-id"], headers["webhook-timestamp"]
        key = base64.b64decode(self.secret.removeprefix("whsec_"), validate=True)
        digest = hmac.digest(key, f"{event_id}.{timestamp}.".encode() + body, hashlib.sha256)
        signature = f"v1,{base64.b64encode(digest).decode()}"
        event = json.loads(body)
        with self._lock:
            self.request_count += 1
            if (
                signature not in headers["webhook-signature"].split()
                or abs(int(timestamp) - time.time()) > TIMESTAMP_TOLERANCE_S
                or headers["Content-Type"] != "application/json"
                or event["id"] != event_id
                or self.events.get(event_id, event) != event
            ):
                self._errors.append((dict(headers), event))
        self.is_responsive.wait()
        status = self.status
        if status == 200:
            with self._lock:
                self.events.setdefault(event_id, event)
                self.arrival_times.setdefault(event_id, time.time())
        return status, self.headers

    def list_events(self, *prefixes):
        """Return those whose type starts with one of `prefixes`, or all."""
        with self._lock:
            assert not self._errors
            events = list(self.events.values())
        return [event for event in events if event["type"].startswith(prefixes or "")]

    def wait_for_events(self, count, *prefixes):
        wait_until(lambda: len(self.list_events(*prefixes)) >= count, f"{count} of {prefixes}")
        return self.list_events(*prefixes)
