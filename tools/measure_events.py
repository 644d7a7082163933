"""Starts a burst of sessions on a local cluster, and prints when a webhook gets their events.

Usage: unshare -rn sh -c 'ip link set lo up && python3 tools/measure_events.py build/vmesh DIR'

Each session has one frame, and they take turns on the channels.
"""

import argparse
import asyncio
import base64
import hmac
import http.client
import json
import re
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

HELLO, READY, FRAME, END, ERROR = 1, 2, 3, 5, 6
RECEIVER_PORT = 8700
DELIVERY_TIMEOUT_S = 60
CREATION_THREAD_COUNT = 12


def post_request(directory: Path, host: str, path: str, bodies: list[Any]) -> list[Any]:
    credentials = directory / "admin-credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "identity.pem")
    connection = http.client.HTTPSConnection(host, 9090, context=context)
    results = []
    for body in bodies:
        connection.request("POST", path, json.dumps(body))
        response = connection.getresponse()
        results.append(json.load(response))
        assert response.status == 200, results[-1]
    return results


def encode_message(message_type: int, body: bytes = b"") -> bytes:
    return (1 + len(body)).to_bytes(4) + bytes([message_type]) + body


async def read_until(reader: asyncio.StreamReader, expected_type: int) -> None:
    while True:
        message = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
        if message[0] == ERROR:
            raise ConnectionError(message[1:])
        if message[0] == expected_type:
            return


class Burst:
    def __init__(self, secret: str) -> None:
        self.key = base64.b64decode(secret.removeprefix("whsec_"))
        self.hello_times: dict[int, float] = {}  # By session id.
        self.ready_times: dict[int, float] = {}
        self.arrival_times: dict[tuple[int, str], float] = {}  # By session id and type.
        self.request_count = self.retry_count = 0
        self.response_delay_s = 0.0

    async def receive_events(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        while await reader.readline():
            text = (await reader.readuntil(b"\r\n\r\n")).decode()
            headers = {key.lower(): value for key, value in re.findall(r"(\S+): (.*)\r", text)}
            body = await reader.readexactly(int(headers["content-length"]))
            signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
            digest = base64.b64encode(hmac.digest(self.key, signed, "sha256")).decode()
            assert headers["webhook-signature"] == f"v1,{digest}"
            event = json.loads(body)
            self.request_count += 1
            key = (event["data"].get("session_id"), event["type"])
            self.arrival_times.setdefault(key, time.monotonic())
            await asyncio.sleep(self.response_delay_s)
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    async def publish_session(self, node: Any, channel: Any, index: int, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        self.hello_times[index] = time.monotonic()
        for attempt in range(100):
            reader, writer = await asyncio.open_connection(node["host"], node["ingest_port"])
            hello = dict(channel, version=1, session_id=index, attempt=attempt, fps=1)
            hello["gop_frames"] = 2
            writer.write(encode_message(HELLO, json.dumps(hello).encode()))
            try:
                await read_until(reader, READY)
                if self.ready_times.setdefault(index, now := time.monotonic()) == now:
                    writer.write(encode_message(FRAME, bytes(8) + b"frame"))
                writer.write(encode_message(END))
                return await read_until(reader, END)
            except ConnectionError as error:
                if "session_closed" in str(error):
                    return
                self.retry_count += 1
                await asyncio.sleep(0.5)
            finally:
                writer.close()

    async def run_sessions(self, nodes: list[Any], channels: list[Any], duration_s: float) -> None:
        """`channels` has an entry for each session."""
        await asyncio.start_server(self.receive_events, "127.0.0.1", RECEIVER_PORT)
        interval_s = duration_s / len(channels)
        await asyncio.gather(
            *(
                self.publish_session(nodes[index % len(nodes)], channel, index, index * interval_s)
                for index, channel in enumerate(channels)
            )
        )
        deadline = time.monotonic() + DELIVERY_TIMEOUT_S
        while any((index, "session.ended") not in self.arrival_times for index in self.ready_times):
            assert time.monotonic() < deadline, f"only {len(self.arrival_times)} events arrived"
            await asyncio.sleep(0.1)

    def summarize_delays(self, start_times: dict[int, float]) -> dict[str, float]:
        delays = sorted(
            self.arrival_times[index, "session.started"] - start_times[index]
            for index in self.ready_times
        )
        ranks = dict(p50=len(delays) // 2, p99=len(delays) * 99 // 100, max=-1)
        return {name: round(delays[rank], 3) for name, rank in ranks.items()}


def measure_burst(options: argparse.Namespace) -> dict[str, Any]:
    directory: Path = options.directory
    processes = json.loads((directory / "cluster.json").read_text())["processes"]
    hosts = [process["host"] for process in processes if process["role"] == "controller"]
    ladder = [dict(name="low", bitrate_bps=8000, cpu_us_per_frame=1)]
    bodies = [dict(channel=f"c{index}", ladder=ladder) for index in range(options.channels)]

    def create_channels(index: int) -> list[Any]:
        share = bodies[index::CREATION_THREAD_COUNT]
        return post_request(directory, hosts[index % len(hosts)], "/v1/channels", share)

    with ThreadPoolExecutor(CREATION_THREAD_COUNT) as pool:
        shares = pool.map(create_channels, range(CREATION_THREAD_COUNT))
    channels = [channel for share in shares for channel in share]
    body = dict(url=f"http://127.0.0.1:{RECEIVER_PORT}/")
    burst = Burst(post_request(directory, hosts[0], "/v1/webhooks", [body])[0]["secret"])
    burst.response_delay_s = options.response_delay_s
    nodes = [process for process in processes if process["role"] == "node"]
    channels = [channels[index % len(channels)] for index in range(options.sessions)]
    asyncio.run(burst.run_sessions(nodes, channels, options.duration_s))
    return dict(
        start_delay_s=burst.summarize_delays(burst.hello_times),
        delay_after_ready_s=burst.summarize_delays(burst.ready_times),
        ready_span_s=round(max(burst.ready_times.values()) - min(burst.ready_times.values()), 3),
        session_count=len(burst.ready_times),
        event_count=len(burst.arrival_times),
        request_count=burst.request_count,
        publisher_retry_count=burst.retry_count,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vmesh", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sessions", type=int, default=3000)
    parser.add_argument("--channels", type=int, default=3000)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--response-delay-s", type=float, default=0, help="of the receiver")
    options = parser.parse_args()
    command = [options.vmesh, "cluster", "up", "--dir", options.directory]
    subprocess.run([*command, "--controller-option", "allow_private_webhooks=true"], check=True)
    try:
        print(json.dumps(measure_burst(options)))
    finally:
        subprocess.run([options.vmesh, "cluster", "down", "--dir", options.directory], check=True)


if __name__ == "__main__":
    main()
