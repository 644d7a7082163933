"""A service's backend for generate_history.py: it reads events, adds cues and runs recorders."""

import asyncio
import itertools
import json
import random
import subprocess
import time
from asyncio import sleep, to_thread
from pathlib import Path
from time import monotonic

from cluster_support import SigningKey, WebhookReceiver
from harness import SetupError, get_digest, parse_playlist
from paid_channel import PaidChannel

COMPLETION_TIMEOUT_S = 60


class Backend:
    def __init__(self, run):
        self.run, self.cluster = run, run.cluster
        self.controllers = [item for item in run.cluster.processes if item["role"] == "controller"]
        self.generator, self.recorders = random.Random(), {}
        self.cursor, self.event_ids = None, set()
        self.destination = run.cluster.root / "recordings"
        self.recorded_channels = [
            channel.name
            for channel in run.channels
            if channel.style != "admin" or not run.options.delete  # A deletion stops a recording.
        ]

    async def call_api(self, method, path, body=None, headers=None):
        """Return (status, JSON body) from a random controller. Status 0 is a transport failure."""
        controller = self.generator.choice(self.controllers)
        status, response = await to_thread(
            self.cluster.request_admin, controller, method, path, body, headers, timeout_s=5
        )
        return status, json.loads(response or "{}")

    async def retry_api(self, *arguments):
        """As call_api, but repeat the request until it has a definite outcome."""
        while (result := await self.call_api(*arguments))[0] in (0, 503):
            await sleep(0.2)
        return result

    async def update_channel(self, name, **settings):
        """If-Match keeps a request that timed out from undoing a later one."""
        path, status = f"/v1/channels/{name}", 412
        while status == 412:
            condition = {"If-Match": (await self.retry_api("GET", path))[1]["etag"]}
            status, response = await self.retry_api("PATCH", path, settings, condition)
        if status != 200:
            raise SetupError(f"PATCH {path} with {settings} got {status}: {response}")

    async def prepare_channels(self):
        """Set `record`, and make the viewers of the second and third channel use sessions."""
        self.receiver = WebhookReceiver()
        _, webhook = await self.retry_api("POST", "/v1/webhooks", {"url": self.receiver.url})
        self.receiver.secret = webhook["secret"]
        for name in self.recorded_channels:
            await self.update_channel(name, record=True)
        self.paid_channel, key = PaidChannel(self), await to_thread(SigningKey, self.cluster)
        for channel in self.run.channels[1:3]:
            await self.update_channel(channel.name, playback="signed")
            channel.prefix = await self.paid_channel.open_session(channel.name, key, "regular")
        await self.paid_channel.create_channel()

    def start_tasks(self):
        """Return the tasks that finish by themselves, after the run's duration."""
        self.run.start_task(self.poll_events())
        if self.run.options.upgrade:
            self.run.start_task(self.finalize_upgrade())
        workers = [self.fail_webhook(), self.restart_recorders(), self.paid_channel.run_clients()]
        workers += [self.add_cues(channel) for channel in self.run.channels[:4]]
        return [self.run.start_task(worker) for worker in workers]

    async def wait_until(self, predicate):
        """The checker reports what is missing after COMPLETION_TIMEOUT_S."""
        deadline = monotonic() + COMPLETION_TIMEOUT_S
        while not predicate() and monotonic() < deadline:
            await sleep(0.5)

    # Events.

    async def poll_events(self):
        while True:
            await self.read_events()
            await sleep(0.1)

    async def read_events(self):
        query = f"?after={self.cursor}" if self.cursor else ""
        status, page = await self.retry_api("GET", f"/v1/events{query}")
        if status != 200:
            raise SetupError(f"GET /v1/events{query} got {status}: {page}")
        self.cursor = page["next_cursor"]
        for event in page["events"]:
            self.event_ids.add(event["id"])
            self.run.write_record("event", consumer="poll", event=event)

    async def fail_webhook(self):
        while monotonic() < self.run.end_time - 20:
            await sleep(self.generator.uniform(5, 15))
            self.receiver.status = 500
            await sleep(3)
            self.receiver.status = 200

    async def record_webhook(self):
        await self.read_events()
        await self.wait_until(lambda: self.event_ids <= self.receiver.events.keys())
        clock_offset_s = monotonic() - time.time()
        for event in self.receiver.list_events():
            arrival_time = self.receiver.arrival_times[event["id"]] + clock_offset_s
            if arrival_time < self.final_time or event["id"] in self.event_ids:
                self.run.write_record("event", time=arrival_time, consumer="webhook", event=event)

    # Cues and the upgrade that permits them.

    async def add_cues(self, channel):
        for index in itertools.count():
            await sleep(self.generator.uniform(2, 8))
            if monotonic() > self.run.end_time:
                return
            # A quarter of the requests repeat an earlier id, which must add nothing.
            number = self.generator.choice([index] * 3 + [self.generator.randint(0, index)])
            body = {"id": f"cue-{number}", "duration_s": self.generator.choice((1, 2, 5, 9))}
            start, path = monotonic(), f"/v1/channels/{channel.name}/cues"
            status, response = await self.retry_api("POST", path, body)
            self.run.write_record(
                "cue", start=start, channel=channel.name, status=status, response=response, **body
            )

    async def finalize_upgrade(self):
        """While no process supports level 2, the request succeeds and keeps level 1."""
        response = {}
        while response.get("protocol_level") != 2:
            await sleep(2)
            _, response = await self.retry_api("POST", "/v1/finalize-upgrade", {})
        self.run.write_record("finalization")

    # Recordings.

    def start_recorder(self, index):
        command = [self.cluster.build_directory / "vmesh", "recorder"]
        command += ["--destination", f"file://{self.destination}", "--dir", self.cluster.directory]
        with Path(self.run.options.output_directory, f"recorder-{index}.jsonl").open("a") as log:
            self.recorders[index] = subprocess.Popen(command, stderr=log)

    def kill_recorder(self, index):
        recorder = self.recorders.pop(index)
        if recorder.poll() is not None:
            self.run.write_record("harness_error", error=f"a recorder exited: {recorder.poll()}")
        recorder.kill()
        recorder.wait()

    def kill_recorders(self):
        for index in list(self.recorders):
            self.kill_recorder(index)

    async def restart_recorders(self):
        """Run none, one or two at a time. No absence is longer than 8 s."""
        while monotonic() < self.run.end_time or not self.recorders:
            index = self.generator.randrange(2)
            (self.kill_recorder if index in self.recorders else self.start_recorder)(index)
            await sleep(self.generator.uniform(0.5, 8))

    def read_broadcasts(self, channel_name):
        path = self.destination / channel_name / "broadcasts.json"
        return json.loads(path.read_text())["broadcasts"] if path.exists() else []

    async def record_recordings(self):
        await asyncio.gather(
            *(self.retry_api("POST", f"/v1/channels/{name}/end") for name in self.recorded_channels)
        )
        await self.wait_until(
            lambda: all(
                broadcast["state"] in ("ended", "stopped")
                for name in self.recorded_channels
                for broadcast in self.read_broadcasts(name)
            )
        )
        for name in self.recorded_channels:
            self.run.write_record("recorded_channel", channel=name)
            for path in self.destination.glob(f"{name}/*/*/playlist.m3u8"):
                playlist = parse_playlist(path.read_text())
                files = [path.with_name(entry[0]) for entry in playlist["segments"].values()]
                files = filter(Path.exists, files)  # An entry with EXT-X-GAP has none.
                self.run.write_record(
                    "recording",
                    channel=name,
                    broadcast=path.parents[1].name,
                    rendition=path.parent.name,
                    ended=playlist["ended"],
                    segments=[[file.name, get_digest(file.read_bytes())] for file in files],
                )

    async def record_results(self):
        """Call this after the viewers' last request, since it ends the recorded broadcasts."""
        self.final_time = monotonic()
        await self.record_webhook()
        await self.record_recordings()
