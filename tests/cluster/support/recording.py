"""Runs recorders and an S3 server, and reads recordings as a player does."""

import contextlib
import functools
import http.server
import json
import shutil
import subprocess
import threading
from urllib.parse import urljoin

import pytest

from support.viewer import fetch_url
from support.waiting import wait_until

S3_ENDPOINT = "http://127.0.0.1:9000"
S3_ENVIRONMENT = dict(AWS_ACCESS_KEY_ID="recorder", AWS_SECRET_ACCESS_KEY="test/secret+key")


class Recorder:
    def __init__(self, cluster, destination, *options):
        self.vmesh = cluster.vmesh
        options = options or ["--dir", cluster.directory]
        self.arguments = ["recorder", "--destination", destination, *options]
        self.log_path = cluster.directory.parent / f"recorder-{len(self.vmesh.children)}.jsonl"
        self.start_process()

    def start_process(self):
        with self.log_path.open("a") as log:
            command = [self.vmesh.path, *map(str, self.arguments)]
            self.process = subprocess.Popen(command, env=self.vmesh.environment, stderr=log)
        self.vmesh.children.append(self.process)

    def kill_process(self):
        assert self.process.poll() is None, self.log_path.read_text()
        self.process.kill()
        self.process.wait()

    def read_events(self, event):
        assert self.process.poll() is None, self.log_path.read_text()
        entries = map(json.loads, self.log_path.read_text().split("\n")[:-1])
        return [entry for entry in entries if entry["event"] == event]


class Destination:
    """Reads a destination over HTTP, below `base_url`."""

    def __init__(self, url, base_url):
        self.url, self.base_url = url, base_url

    def get_url(self, path):
        return urljoin(self.base_url, path)

    def read_object(self, path):
        response = fetch_url(self.get_url(path))
        return response.body if response.status == 200 else None

    def read_json(self, path):
        return json.loads(self.read_object(path) or "{}")

    def wait_for_recordings(self, *states, channel="final"):
        """Wait until the channel's recordings have `states`, and return their directories."""

        def list_directories():
            entries = self.read_json(f"{channel}/broadcasts.json").get("broadcasts", [])
            if tuple(entry["state"] for entry in entries) == states:
                return [f"{channel}/{entry['broadcast']}" for entry in entries]

        return wait_until(list_directories, f"recordings of {channel} with states={states}")

    def list_uris(self, path):
        lines = (self.read_object(path) or b"").decode().splitlines()
        return [line for line in lines if not line.startswith("#")]

    def wait_for_segments(self, directory, count, rendition="source"):
        path = f"{directory}/{rendition}/playlist.m3u8"
        wait_until(lambda: len(self.list_uris(path)) >= count, f"{count} segments in {path}")

    def read_segments(self, directory, rendition):
        """Return the sequence and body of each entry of an ended playlist. A gap has no body."""
        assert f"{rendition}/playlist.m3u8" in self.list_uris(f"{directory}/index.m3u8")
        path = f"{directory}/{rendition}"
        assert self.read_object(f"{path}/playlist.m3u8").endswith(b"#EXT-X-ENDLIST\n")
        uris = self.list_uris(f"{path}/playlist.m3u8")
        return [(int(uri.split(".")[0]), self.read_object(f"{path}/{uri}")) for uri in uris]


class FileHandler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self):
        self.send_header("Access-Control-Allow-Origin", "*")
        super().end_headers()

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_directory(directory):
    handler = functools.partial(FileHandler, directory=str(directory))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield Destination(f"file://{directory}", f"http://127.0.0.1:{server.server_port}/")
        finally:
            server.shutdown()


class S3Server:
    """MinIO, with the bucket `matches`, which everyone may read."""

    def __init__(self, vmesh, directory):
        if not shutil.which("minio"):
            pytest.skip("needs minio on the PATH, such as conda-forge's minio-server")
        self.vmesh, self.directory = vmesh, directory
        vmesh.environment.update(S3_ENVIRONMENT, AWS_ENDPOINT_URL=S3_ENDPOINT)
        self.start_process()
        wait_until(lambda: self.put_resource("matches"), "the bucket")
        statement = dict(Effect="Allow", Principal="*", Action="s3:GetObject",
                         Resource="arn:aws:s3:::matches/*")
        policy = json.dumps(dict(Version="2012-10-17", Statement=[statement]))
        assert self.put_resource("matches?policy=", policy)

    def start_process(self):
        user, password = S3_ENVIRONMENT.values()
        environment = dict(self.vmesh.environment, MINIO_ROOT_USER=user, HOME=str(self.directory),
                           MINIO_ROOT_PASSWORD=password, MINIO_UPDATE="off", MINIO_BROWSER="off")
        address = S3_ENDPOINT.removeprefix("http://")
        command = ["minio", "server", self.directory / "data", "--address", address, "--quiet"]
        self.process = subprocess.Popen(command, env=environment)
        self.vmesh.children.append(self.process)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def put_resource(self, target, body=""):
        command = ["curl", "-fs", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-XPUT"]
        command += ["-u", ":".join(S3_ENVIRONMENT.values()), "-d", body, f"{S3_ENDPOINT}/{target}"]
        command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return subprocess.run(command).returncode == 0
