"""Requests and replies over UDP, with which the hosts read the first generator's state."""

import contextlib
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator

POLL_INTERVAL_S = 0.2
MAX_DATAGRAM_BYTES = 65_507

Address = tuple[str, int]


@contextlib.contextmanager
def serve_datagrams(address: Address, answer: Callable[[bytes], bytes | None]) -> Iterator[None]:
    """Reply to each datagram with the result of `answer`, if it has one."""
    stop_event = threading.Event()

    def answer_requests() -> None:
        while not stop_event.is_set():
            with contextlib.suppress(OSError):
                request, source = server.recvfrom(MAX_DATAGRAM_BYTES)
                if reply := answer(request):
                    server.sendto(reply, source)

    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        server.settimeout(POLL_INTERVAL_S)
        thread = threading.Thread(target=answer_requests, daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


def poll_server(address: Address, create_request: Callable[[], bytes]) -> Iterator[bytes]:
    """Yield a reply after each request, which is empty if none came in time. Never ends."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(POLL_INTERVAL_S)
        while True:
            try:
                client.sendto(create_request(), address)
                reply = client.recv(MAX_DATAGRAM_BYTES)
            except OSError:
                reply = b""
            yield reply
            time.sleep(random.uniform(0, POLL_INTERVAL_S))
