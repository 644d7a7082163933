"""A channel whose access policy keeps changing, and viewers with and without access to it."""

import json
import random
import re
from asyncio import sleep, to_thread
from time import monotonic

import synthetic
from cluster_support import SigningKey
from harness import Publisher, SetupError, fetch, parse_playlist

NAME = "paid"
FPS = 30
FRAME_SIZE = 100
CHANGES = ("revoke", "revoke", "revoke", "replace_key", "suspend", "publish")


class PaidChannel:
    """A credential is a dict with the `viewer`, its `key`, and the `prefix` of its URLs."""

    def __init__(self, backend):
        self.backend, self.run, self.nodes = backend, backend.run, backend.cluster.nodes
        self.generator = self.run.create_random(NAME)
        self.credentials, self.start_times, self.send_times, self.paths = [], {}, {}, []

    async def create_channel(self):
        cluster = self.backend.cluster
        self.stream_key = await to_thread(cluster.create_channel, NAME, "--low-latency")
        self.key = await to_thread(SigningKey, cluster, "key-0")
        self.signing_start = await self.start_denial("unsigned", None, playback="signed")
        await self.add_viewer()

    async def open_session(self, channel_name, key, viewer_id):
        """Join with a token, and return the session's part of a path, with its slash."""
        token = key.sign_token(sub=channel_name, viewer_id=viewer_id)
        deadline = monotonic() + 120
        while monotonic() < deadline:
            node = random.choice(self.nodes)
            _, body = await to_thread(fetch, node, f"{channel_name}/index.m3u8?token={token}", 1)
            if match := re.search(rf"/live/{channel_name}/(_[^/]+/)", body.decode()):
                return match[1]
            await sleep(0.2)
        raise SetupError(f"no session for viewer_id={viewer_id} in 120 s; the last body: {body}")

    async def add_viewer(self):
        viewer = f"viewer-{len(self.credentials)}"
        prefix = await self.open_session(NAME, self.key, viewer)
        self.credentials.append({"viewer": viewer, "key": self.key.id, "prefix": prefix})

    # A denial lasts from the `time` of its record until the `start` of an end with the same `id`.

    async def start_denial(self, kind, subject, request=None, **settings):
        start = monotonic()
        if request:
            status, response = await self.backend.retry_api(*request)
            if status != 200 and response["code"] != "unknown_key":  # That confirms a deletion.
                raise SetupError(f"{request} got {status}: {response}")
        else:
            await self.backend.update_channel(NAME, **settings)
        self.run.write_record("denial", start=start, id=start, kind=kind, subject=subject)
        return start

    async def end_denial(self, denial_id, **settings):
        start = monotonic()
        await self.backend.update_channel(NAME, **settings)
        self.run.write_record("denial_end", start=start, id=denial_id)

    async def change_policy(self, kind):
        """The newest credential stays valid, except during a suspension."""
        viewer, key = self.credentials[-1]["viewer"], self.key
        if kind == "revoke":
            await self.add_viewer()
            request = ("POST", f"/v1/channels/{NAME}/revocations", {"viewer_id": viewer})
            await self.start_denial("viewer", viewer, request)
        elif kind == "replace_key":
            try:
                key_id = f"key-{round(monotonic())}"
                self.key = await to_thread(SigningKey, self.backend.cluster, key_id)
            except SetupError:
                return  # A fault has interrupted the command.
            await self.add_viewer()
            await self.start_denial("key", key.id, ("DELETE", f"/v1/playback-keys/{key.id}"))
        elif kind == "suspend":
            denial_id = await self.start_denial("suspended", None, suspended=True)
            await sleep(8)
            await self.end_denial(denial_id, suspended=False)
        else:
            await self.end_denial(self.signing_start, playback="public")
            await sleep(3)
            self.signing_start = await self.start_denial("unsigned", None, playback="signed")

    async def publish_sessions(self):
        while True:
            nodes = random.sample(self.nodes, len(self.nodes))
            publisher = Publisher(NAME, self.stream_key, nodes, 10**9, FRAME_SIZE, FPS)
            session_id, index = publisher.session_id, 0
            self.start_times[session_id] = publisher.start_time
            try:
                while not publisher.is_stopped:
                    # A part has no header, so the payload of its last frame identifies it.
                    while (send_time := publisher.start_time + index / FPS) < monotonic() + 5:
                        payload = synthetic.generate_payload(session_id, index, FRAME_SIZE)
                        self.send_times[payload], index = send_time, index + 1
                    start, acknowledged_count = monotonic(), publisher.acknowledged_count
                    await sleep(0.5)
                    if publisher.acknowledged_count > acknowledged_count:
                        self.run.write_record("paid_acknowledgement", start=start)
            finally:
                publisher.is_stopped = True

    def get_send_time(self, path, body):
        """Return the earliest time at which the last frame of a segment or part was sent."""
        if re.search(r"/\d+\.\d+\.seg", path):
            return self.send_times[body[-FRAME_SIZE:]]
        if path.endswith(".seg"):
            segment = synthetic.parse_segment(body)
            last_index = segment.first_frame_index + len(segment.salts) - 1
            return self.start_times[segment.session_id] + last_index / FPS
        return None

    async def request(self, credential, node, path):
        start = monotonic()
        status, body = await to_thread(fetch, node, f"{NAME}/{credential['prefix']}{path}", 2)
        self.run.write_record(
            "access",
            start=start,
            client=credential["viewer"],
            key=credential["key"],
            node=node["id"],
            channel=NAME,
            path=path,
            status=status,
            code=json.loads(body)["code"] if status >= 400 else "",
            send_time=self.get_send_time(path, body) if status == 200 else None,
        )
        return body.decode() if status == 200 and "m3u8" in path else None

    async def follow_live_edge(self):
        """Keep `paths` at the newest media, and at the media that is saved next."""
        while True:
            await sleep(0.1)
            nodes = [node for node in self.nodes if node["cabinet"] not in self.run.busy_cabinets]
            node = random.choice(nodes or self.nodes)
            join = await self.request(self.credentials[-1], node, "index.m3u8")
            names = re.findall(r"([^/\n]+)/playlist", join or "")
            if not (source := next((name for name in names if name.startswith("source")), None)):
                continue
            if text := await self.request(self.credentials[-1], node, f"{source}/playlist.m3u8"):
                playlist = parse_playlist(text)
                uris = [entry[0] for entry in playlist["parts"].values()][-2:]
                uris += ["playlist.m3u8", playlist["hint"] or "0.seg"]
                self.paths = [f"{source}/{uri}" for uri in uris]
                self.paths += [f"{name}/{max(0, playlist['end'] - 1)}.seg" for name in set(names)]

    async def request_media(self):
        """Ask any node, also one with a fault, with a recent credential, an altered one or none."""
        while True:
            await sleep(0.05)
            prefix = self.credentials[-1]["prefix"]
            altered_prefix = prefix[:-4] + "01"[prefix[-4] == "0"] + prefix[-3:]
            credentials = self.credentials[-3:] + [
                {"viewer": None, "key": None, "prefix": random.choice(("", altered_prefix))}
            ]
            if self.paths:
                await self.request(
                    random.choice(credentials), random.choice(self.nodes), random.choice(self.paths)
                )

    async def run_clients(self):
        clients = [self.publish_sessions(), self.follow_live_edge()]
        clients += [self.request_media() for _ in range(3)]
        tasks = [self.run.start_task(client) for client in clients]
        await sleep(4)
        while monotonic() < self.run.end_time:
            for kind in self.generator.sample(CHANGES, len(CHANGES)):
                if monotonic() < self.run.end_time:
                    await self.change_policy(kind)
                    await sleep(self.generator.uniform(2, 7))
        for task in tasks:
            task.cancel()
