"""Sends invalid requests to one of the run's own nodes, on extra connections."""

import re
import socket
import struct

from .common import Json

TIMEOUT_S = 8
INGEST_ERROR_TYPE = 6
FUTURE_OFFSETS = (2, 100, 10**12)


def exchange_bytes(node: Json, port_key: str, request: bytes, source_address: str) -> bytes:
    """Return what the node sends until it closes the connection, fails or times out."""
    response = b""
    try:
        address = (node["host"], node[port_key])
        with socket.create_connection(address, TIMEOUT_S, (source_address, 0)) as connection:
            connection.sendall(request)
            while len(response) < 1 << 16 and (data := connection.recv(1 << 16)):
                response += data
    except OSError:
        pass
    return response


def describe_http_response(response: bytes) -> str:
    match = re.match(rb"HTTP/1\.[01] (\d{3})", response)
    return match[1].decode() if match else "no response"


def describe_ingest_response(response: bytes) -> str:
    while len(response) >= 5:
        length, message_type = struct.unpack_from(">IB", response)
        if message_type == INGEST_ERROR_TYPE:
            return "ERROR"
        response = response[4 + length :]
    return "no ERROR"


def format_request(target: str, headers: str = "") -> bytes:
    return f"GET {target} HTTP/1.1\r\nHost: vmesh\r\nConnection: close\r\n{headers}\r\n".encode()


def send_malformed_requests(node: Json, channel: str, source_address: str) -> list[Json]:
    playlist = f"/live/{channel}/source/playlist.m3u8"
    http_requests = {
        "binary request line": b"\x00\xff\x01 \r\n\r\n",
        "header without a colon": format_request(playlist, "no colon\r\n"),
        "oversized header": format_request(playlist, f"X: {'x' * 40_000}\r\n"),
        "non-numeric _HLS_msn": format_request(playlist + "?_HLS_msn=x"),
        "overflowing sequence": format_request(f"/live/{channel}/source/{'9' * 30}.seg"),
    }
    ingest_requests = {
        "HELLO that is not JSON": struct.pack(">IB", 2, 1) + b"{",
        "FRAME before HELLO": struct.pack(">IBQ", 9, 3, 0),
        "oversized message": struct.pack(">IB", 2**32 - 1, 1),
    }
    results = []
    for name, request in http_requests.items():
        outcome = describe_http_response(exchange_bytes(node, "http_port", request, source_address))
        results.append({"request": name, "outcome": outcome, "is_refused": outcome[0] == "4"})
    for name, request in ingest_requests.items():
        response = exchange_bytes(node, "ingest_port", request, source_address)
        outcome = describe_ingest_response(response)
        results.append({"request": name, "outcome": outcome, "is_refused": outcome == "ERROR"})
    return results


def request_future_segments(
    node: Json, channel: str, rendition: str, next_sequence: int, source_address: str
) -> list[Json]:
    results = []
    for offset in FUTURE_OFFSETS:
        target = f"/live/{channel}/{rendition}/{next_sequence + offset}.seg"
        response = exchange_bytes(node, "http_port", format_request(target), source_address)
        outcome = describe_http_response(response)
        is_refused = outcome in ("404", "503") or outcome[0] == "3"
        results.append({"request": target, "outcome": outcome, "is_refused": is_refused})
    return results
