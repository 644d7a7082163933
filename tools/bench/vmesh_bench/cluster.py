"""A client of the admin API of the cluster that a cluster.json describes."""

import contextlib
import http.client
import json
import random
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .common import BenchError, Json, read_json
from .schedule import Channel

DEFAULT_ADMIN_PORT = 9090
CREATE_TIMEOUT_S = 60
CREATE_CONCURRENCY = 16
CHANNEL_DEFAULTS = {"priority": "normal", "transcoding": "always", "transcode_min_viewers": 1}


def load_credentials(directory: Path) -> ssl.SSLContext:
    """Return a client context with the output of `vmesh credentials issue admin`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # A process's certificate need not name its host.
    try:
        context.load_verify_locations(directory / "ca.pem")
        context.load_cert_chain(directory / "identity.pem")
    except OSError as error:
        raise BenchError(f"{directory}: expected admin credentials: {error}") from error
    return context


class Cluster:
    """Thread-safe. Uses the credentials in admin-credentials, beside the cluster.json."""

    def __init__(self, manifest_path: Path, source_address: str = "") -> None:
        manifest = read_json(manifest_path)
        try:
            self.processes: dict[str, Json] = {item["id"]: item for item in manifest["processes"]}
            keys = ("id", "cabinet", "host", "http_port", "ingest_port")
            self.nodes = [{key: node[key] for key in keys} for node in self.list_processes("node")]
            for node in self.nodes:
                node["https_port"] = self.processes[node["id"]].get("https_port", 0)
                node["zone"] = self.processes[node["id"]].get("zone") or node["cabinet"]
        except (KeyError, TypeError) as error:
            raise BenchError(f"{manifest_path}: expected a cluster.json with {error}") from error
        if not self.nodes or not self.list_processes("controller"):
            raise BenchError(f"{manifest_path}: processes lacks a node or a controller")
        self.source_address = source_address
        self._tls_context = load_credentials(manifest_path.parent / "admin-credentials")
        # The targets of each active fault, whose view of the cluster may be stale.
        self.impaired: dict[str, list[str]] = {}
        self._status_node_ids: dict[str, str] = {}  # By channel: the node that last answered.

    def list_processes(self, role: str) -> list[Json]:
        return [process for process in self.processes.values() if process["role"] == role]

    def list_healthy_ids(self, role: str) -> list[str]:
        impaired = {item for targets in list(self.impaired.values()) for item in targets}
        return [item["id"] for item in self.list_processes(role) if item["id"] not in impaired]

    def send_request(
        self,
        process_id: str,
        path: str,
        body: Json | None = None,
        timeout_s: float = 2,
        method: str = "GET",
    ) -> Any:
        """A request with a `body` is a POST. Raises BenchError unless the status is 2xx."""
        process = self.processes[process_id]
        port = process.get("admin_port", DEFAULT_ADMIN_PORT)
        connection = http.client.HTTPSConnection(
            process["host"],
            port,
            timeout=timeout_s,
            source_address=(self.source_address, 0),
            context=self._tls_context,
        )
        try:
            if body is None:
                connection.request(method, path)
            else:
                connection.request("POST", path, json.dumps(body))
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            raise BenchError(f"{path} at {process_id}: {error!r}") from error
        finally:
            connection.close()
        if response.status // 100 != 2:
            raise BenchError(f"{path} at {process_id}: status={response.status} {text[:300]}")
        return json.loads(text) if text.startswith("{") else text

    def query_any(self, role: str, path: str, attempt_count: int = 3) -> Any:
        """GET `path` from a random process with `role` that no fault impairs."""
        candidates = self.list_healthy_ids(role) or [
            process["id"] for process in self.list_processes(role)
        ]
        for _ in range(attempt_count - 1):
            try:
                return self.send_request(random.choice(candidates), path, timeout_s=1)
            except BenchError:
                continue
        return self.send_request(random.choice(candidates), path, timeout_s=1)

    def get_channel_state(self, name: str) -> Json:
        """Ask the same node about a channel while it answers.

        Each further node would connect to the three replicas, and on a large cluster those
        handshakes would cost more than the channel.
        """
        path, node_id = f"/v1/channels/{name}", self._status_node_ids.pop(name, None)
        healthy_ids = self.list_healthy_ids("node")
        if healthy_ids:
            if node_id is None or node_id not in healthy_ids:
                node_id = random.choice(healthy_ids)
            with contextlib.suppress(BenchError):
                state: Json = self.send_request(node_id, path, timeout_s=1)
                self._status_node_ids[name] = node_id
                return state
        state = self.query_any("node", path, attempt_count=2)
        return state

    def create_channel(self, channel: Channel) -> str:
        """Create a divergent channel, and return its stream key."""
        group = channel.group
        renditions = zip(
            channel.get_rendition_names()[1:], group["ladder_kbps"][1:], group["encode_cores"]
        )
        ladder = [
            {
                "name": name,
                "bitrate_bps": round(kbps * 1e3),
                "cpu_us_per_frame": round(cores * 1e6 / group["fps"]),
            }
            for name, kbps, cores in renditions
        ]
        request = {"channel": channel.name, "ladder": ladder, "divergent": True}
        if group["low_latency"]:
            request["low_latency"] = True
        if group["retention_s"]:
            request["retention_s"] = group["retention_s"]
        for key, default in CHANNEL_DEFAULTS.items():
            if group[key] != default:
                request[key] = group[key]
        return self.request_channel(request)

    def request_channel(self, request: Json) -> str:
        """Send the body of a creation until a controller takes it. Return the stream key."""
        deadline = time.monotonic() + CREATE_TIMEOUT_S
        while True:
            controller_id = random.choice(self.list_healthy_ids("controller"))
            try:
                reply = self.send_request(controller_id, "/v1/channels", request, CREATE_TIMEOUT_S)
                return str(reply["stream_key"])
            except BenchError as error:
                if "status=503" not in str(error) or time.monotonic() > deadline:
                    name = request["channel"]
                    raise BenchError(f"cannot create channel={name}: {error}") from error
                time.sleep(0.2)

    def create_channels(self, channels: list[Channel]) -> tuple[dict[str, str], list[float]]:
        """Return the stream key of each name, and the duration of each creation."""

        def time_creation(channel: Channel) -> tuple[str, float]:
            start_time = time.monotonic()
            return self.create_channel(channel), time.monotonic() - start_time

        executor = ThreadPoolExecutor(CREATE_CONCURRENCY)
        try:
            results = list(executor.map(time_creation, channels))
        finally:
            executor.shutdown(wait=False, cancel_futures=True)
        keys = {channel.name: key for channel, (key, _) in zip(channels, results)}
        return keys, [duration_s for _, duration_s in results]

    def delete_channels(self, names: list[str]) -> None:
        """Leaves the channels in place if no controller answers."""
        for controller_id in self.list_healthy_ids("controller"):
            with contextlib.suppress(BenchError):
                while names:
                    self.send_request(controller_id, f"/v1/channels/{names[-1]}", method="DELETE")
                    names.pop()
