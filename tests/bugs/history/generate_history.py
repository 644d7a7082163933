#!/usr/bin/python3
"""Run broadcasters, viewers and seeded faults on a local cluster, and record every request.

Usage: generate_history.py BUILD_DIRECTORY OUTPUT_DIRECTORY --seed 1 --duration 180 --mode single
Then:  check_history.py OUTPUT_DIRECTORY

Modes: none; single (one node or cabinet at a time, so deadlines apply); multiple (overlapping
faults, of which at most one destroys a disk, so only safety and eventual recovery apply).

--backend adds signed playback, events, cues and recorders. --zones adds faults of whole zones.
--upgrade starts at protocol level 1, and upgrades one cabinet at a time, with one rollback.
"""

import argparse
import asyncio
import contextlib
import gzip
import itertools
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import time
import traceback
import zlib
from asyncio import sleep, to_thread
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic
from urllib.parse import urlsplit

import harness
import synthetic
from backend import Backend
from harness import ACK, END, ERROR, FRAME, HELLO, READY, encode_message, parse_playlist

BITRATES = {"source": None, "720p": 120_000, "480p": 60_000, "360p": 30_000}
ORDINARY_FAULTS = (
    "kill,kill,power,pause,partition,partition,oneway,partial,peers,flap,sigterm,"
    "drain,wipe,rollback,remove,disk,hang,corrupt,loss,blip,long"
)
ZONE_FAULTS = ("kill", "power", "pause", "partition", "oneway", "peers", "long")
TRANSPORT_ERRORS = (OSError, asyncio.TimeoutError, asyncio.IncompleteReadError)


def get_frame_size(mean_size, session_id, index):
    return 1 + zlib.crc32(struct.pack(">QQ", session_id, index)) % (2 * mean_size)


def create_payload(mean_size, session_id, attempt, index):
    """Each attempt sends different bytes for the same index."""
    size = get_frame_size(mean_size, session_id, index)
    return synthetic.generate_payload(session_id + attempt, index, size)


def list_frame_checksums(records):
    checksums, offset = [], 0
    while offset < len(records):
        end = offset + 12 + int.from_bytes(records[offset + 8 : offset + 12])
        checksums.append(zlib.crc32(records[offset:end]) if end <= len(records) else -1)
        offset = end
    return checksums


class Channel:
    def __init__(self, index, options, generator):
        self.name, self.low_latency = f"ch{index}", index % 2 == 1
        self.style = ("steady", "steady", "churn", "churn", "admin", "admin", "sparse", "sparse")[
            index % 8
        ]
        self.retention_s = options.retention
        self.frame_size = options.frame_size * generator.choice((1, 1, 2, 8))
        self.stream_key, self.is_deleted, self.deletion_count = None, False, 0
        self.prefix = ""  # The viewers' session, if the channel is signed.
        self.names = {rendition: rendition for rendition in BITRATES}  # The newest name of each.
        self.listed, self.listed_keys, self.missing, self.ends = [], set(), {}, {}


def get_suffix(name):
    return int(name.partition(".")[2] or 1)


def list_earlier_names(name, minimum_suffix):
    """Return up to three names that precede `name`, with suffixes from `minimum_suffix`."""
    rendition, suffix = name.partition(".")[0], get_suffix(name)
    return [f"{rendition}.{index}" for index in range(max(minimum_suffix, suffix - 3), suffix)]


class Run:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.output = open(Path(options.output_directory, "history.jsonl"), "w")
        self.digests, self.client_ids, self.tasks = set(), itertools.count(), set()
        self.nodes_by_host = {node["host"]: node for node in cluster.nodes}
        self.busy_cabinets, self.is_disk_degraded, self.fault_ids = set(), False, itertools.count()
        generator = self.create_random("channels")
        self.channels = [Channel(index, options, generator) for index in range(options.channels)]
        self.backend = Backend(self) if options.backend else None
        cabinets = sorted({node["cabinet"] for node in cluster.nodes})
        # The cabinet and the protocol level of each remaining restart.
        self.upgrades = [(cabinets[0], 2), (cabinets[1], 2), (cabinets[0], 1)]
        self.upgrades += [(cabinet, 2) for cabinet in (*cabinets[2:], cabinets[0])]

    def create_random(self, purpose):
        return random.Random(f"{self.options.seed}/{purpose}")

    def write_record(self, record_type, **fields):
        record = {"type": record_type, "time": round(monotonic(), 5), **fields}
        self.output.write(json.dumps(record, separators=(",", ":")) + "\n")

    def start_task(self, coroutine):
        def finish_task(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                traceback.print_exception(task.exception())
                self.write_record("harness_error", error=repr(task.exception()))

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)
        return task

    async def run_admin(self, *arguments, timeout_s=70):
        start = monotonic()
        output = await to_thread(
            self.cluster.run_command, *arguments, check=False, timeout_s=timeout_s
        )
        error = self.cluster.last_error if output is None else None
        self.write_record("admin", start=start, arguments=arguments, error=error)
        return output

    # Viewers.

    async def request(self, client, node, channel, path, timeout_s=8.0):
        """Return (status, body), and follow redirects. `client` has an id and connections."""
        for _ in range(4):
            start, status, headers, body = monotonic(), 0, {}, b""
            connection = client.pop(node["id"], None)
            if connection and connection[0].at_eof():
                connection = connection[1].close()
            try:
                async with asyncio.timeout(timeout_s):
                    connection = connection or await asyncio.wait_for(
                        asyncio.open_connection(
                            node["host"], node["http_port"], local_addr=(harness.CLIENT_HOST, 0)
                        ),
                        0.7,
                    )
                    reader, writer = connection
                    writer.write(
                        f"GET /live/{channel.name}/{channel.prefix}{path} HTTP/1.1\r\n"
                        f"Host: {node['host']}:8080\r\nAccept-Encoding: gzip\r\n\r\n".encode()
                    )
                    lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                    headers = dict(line.split(": ", 1) for line in lines[1:] if line)
                    body = await reader.readexactly(int(headers.get("Content-Length", 0)))
                    status = int(lines[0].split()[1])
                    if headers.get("Connection") != "close":
                        client[node["id"]], connection = connection, None
            except TRANSPORT_ERRORS:
                pass
            finally:
                if connection:
                    connection[1].transport.abort()
            if headers.get("Content-Encoding") == "gzip" and status:
                body = gzip.decompress(body)
            fields = {}
            if status == 200:
                fields["digest"] = self.record_body(channel, path, body, start)
            elif status >= 400:
                fields = {**json.loads(body), "retry_after": headers.get("Retry-After")}
            self.write_record(
                "http",
                start=round(start, 5),
                client=client["id"],
                node=node["id"],
                channel=channel.name,
                path=path,
                status=status,
                **fields,
            )
            # A relative Location has the rendition's new name, which joins also give.
            if status != 307 or not (host := urlsplit(headers["Location"]).hostname):
                break
            node = self.nodes_by_host[host]
        return status, body

    def record_body(self, channel, path, body, start):
        digest = harness.get_digest(body)
        name, _, resource = path.partition("?")[0].rpartition("/")
        channel.missing.pop((name, path.rpartition("/")[2]), None)
        if (channel.name, name, digest) in self.digests:
            return digest
        self.digests.add((channel.name, name, digest))
        if resource == "index.m3u8":
            names = list(dict.fromkeys(re.findall(r"([^/\n]+)/playlist", body.decode())))
            self.write_record(
                "join",
                digest=digest,
                names=names,
                pathways=sorted(set(re.findall(r'ID="([^"]+)"', body.decode()))),
            )
            for name in names:
                rendition = name.partition(".")[0]
                # A short broadcast can start and end between two successful joins.
                for earlier in list_earlier_names(name, get_suffix(channel.names[rendition]) + 1):
                    channel.missing[earlier, "playlist.m3u8?rewind=1"] = monotonic()
                channel.names[rendition] = max(channel.names[rendition], name, key=get_suffix)
        elif resource == "playlist.m3u8":
            self.write_record("playlist", digest=digest, text=body.decode())
            playlist = parse_playlist(body.decode())
            # A burst of segments can pass through the window between two reloads.
            ends = [end for other, end in channel.ends.items() if other[:4] == name[:4]]
            for sequence in range(max(ends, default=0), playlist["first"])[-40:]:
                channel.missing[name, f"{sequence}.seg"] = monotonic()
            channel.ends[name] = max(channel.ends.get(name, 0), playlist["end"])
            for entry in (*playlist["segments"].values(), *playlist["parts"].values()):
                if (key := (name, entry[0])) not in channel.listed_keys:
                    channel.listed_keys.add(key)
                    channel.listed.append((start, *key))
                    channel.missing[key] = monotonic() + 1
        elif resource.count(".") == 2:
            self.write_record("part", digest=digest, frames=list_frame_checksums(body))
        else:
            try:
                segment = synthetic.parse_segment(body)
            except ValueError:
                return digest
            states = [
                [state.chain.hex(), state.rate_debt]
                for state in (segment.initial_state, segment.final_state)
            ]
            salts = [[salt, len(list(run))] for salt, run in itertools.groupby(segment.salts)]
            self.write_record(
                "segment",
                digest=digest,
                sequence=segment.sequence,
                states=states,
                session=segment.session_id,
                first_frame=segment.first_frame_index,
                salts=salts,
                frames=list_frame_checksums(body[72:-40]),
            )
        return digest

    def create_client(self, kind):
        return {"id": f"{kind}-{next(self.client_ids)}"}

    async def follow_live_edge(self, channel, rendition, nodes, kind, has_parts):
        """Send blocking reloads, each to a random one of `nodes`, and fetch the new media."""
        client, generator = self.create_client(kind), random.Random()
        name = position = None
        while True:
            if name != (channel.names[rendition], channel.deletion_count):
                name, position = (channel.names[rendition], channel.deletion_count), None
            query = [] if has_parts or not channel.low_latency else ["parts=0"]
            if position:
                query += [f"_HLS_msn={position[0]}"] + [f"_HLS_part={position[1]}"] * has_parts
            node = generator.choice(nodes)
            path = f"{name[0]}/playlist.m3u8" + "?" * bool(query) + "&".join(query)
            status, body = await self.request(client, node, channel, path, 6.7)
            if status != 200:
                await sleep(0.15)
                continue
            playlist = parse_playlist(body.decode())
            entries = (
                playlist["parts"]
                if has_parts
                else {(sequence, 0): entry for sequence, entry in playlist["segments"].items()}
            )
            for key, entry in list(entries.items())[-3:]:
                if position and key >= position:
                    await self.request(client, node, channel, f"{name[0]}/{entry[0]}", 4.5)
            position = max(position or (0, 0), (playlist["end"], playlist["open_part_count"]))
            if playlist["hint"] and kind == "roaming" and generator.random() < 0.3:
                await self.request(client, node, channel, f"{name[0]}/{playlist['hint']}", 1)
            await sleep(0.3 if playlist["ended"] else 0.001)

    async def poll_playlists(self, channel):
        """Send plain reloads, and requests for the segments at the live edge, to random nodes."""
        client, generator = self.create_client("poll"), random.Random()
        while True:
            await sleep(generator.uniform(0.05, 0.4))
            name = generator.choice([*channel.names.values()] * 4 + list(channel.ends)[-8:])
            for _ in range(2):
                node = generator.choice(self.cluster.nodes)
                await self.request(client, node, channel, f"{name}/playlist.m3u8", 2.5)
            sequence = max(0, channel.ends.get(name, 0) - generator.randrange(2))
            node = generator.choice(self.cluster.nodes)
            await self.request(client, node, channel, f"{name}/{sequence}.seg", 2.5)

    async def join_channel(self, channel):
        async def join_once(node, is_rewind):
            client = self.create_client("rewind" if is_rewind else "join")
            path = "index.m3u8" + "?rewind=1" * is_rewind
            status, body = await self.request(client, node, channel, path, 3)
            if status == 200 and is_rewind:
                url = urlsplit(generator.choice(re.findall(r"^http.*", body.decode(), re.M)))
                name, node = url.path.split("/")[-2], self.nodes_by_host[url.hostname]
                path = f"{name}/playlist.m3u8?{url.query}"
                status, body = await self.request(client, node, channel, path, 3)
                if status == 200 and (segments := parse_playlist(body.decode())["segments"]):
                    for sequence in (min(segments), generator.choice(list(segments))):
                        await self.request(client, node, channel, f"{name}/{sequence}.seg", 5)
                    node = generator.choice(self.cluster.nodes)
                    await self.request(client, node, channel, f"{path}&_HLS_skip=YES", 3)
            for key in client.keys() - {"id"}:
                client[key][1].transport.abort()

        generator = random.Random()
        while True:
            await sleep(generator.uniform(0.2, 0.8))
            self.start_task(
                join_once(generator.choice(self.cluster.nodes), generator.random() < 0.3)
            )

    async def collect_media(self, channel):
        """Fetch each listed URL that no viewer has fetched."""
        client, generator = self.create_client("collect"), random.Random()
        while True:
            await sleep(0.3)
            for key, retry_time in list(channel.missing.items()):
                if key in channel.missing and monotonic() > retry_time:
                    channel.missing[key] = monotonic() + 4
                    nodes = [
                        node
                        for node in self.cluster.nodes
                        if node["cabinet"] not in self.busy_cabinets
                    ] or self.cluster.nodes
                    status, _ = await self.request(
                        client, generator.choice(nodes), channel, "/".join(key), 1
                    )
                    if status in (404, 410):
                        channel.missing.pop(key, None)

    async def audit_retention(self, channel):
        """Fetch listed URLs of every age, above all near the end of their retention."""
        client, generator = self.create_client("audit"), random.Random()
        while True:
            await sleep(0.15)
            limit = monotonic() - channel.retention_s
            channel.listed = [entry for entry in channel.listed if entry[0] > limit - 5]
            if entries := channel.listed[:100] if generator.random() < 0.3 else channel.listed:
                await self.request(
                    client,
                    generator.choice(self.cluster.nodes),
                    channel,
                    "/".join(generator.choice(entries)[1:]),
                    4.5,
                )

    async def sweep_channel(self, channel):
        """Read every playlist at every node, and every retained URL at one node."""
        client, generator = self.create_client("sweep"), random.Random()
        for node in self.cluster.nodes:
            await self.request(client, node, channel, "index.m3u8")
        names = set(channel.ends) | set(channel.names.values())
        for name in list(names):
            names.update(list_earlier_names(name, 2))
        deadline = monotonic() + 40
        for name in sorted(names):
            for node in self.cluster.nodes:
                if monotonic() < deadline - 20:
                    await self.request(client, node, channel, f"{name}/playlist.m3u8?rewind=1")
        for _, name, uri in generator.sample(channel.listed, len(channel.listed)):
            is_sampled = uri.count(".") == 1 or generator.random() < 0.2
            if (is_sampled or (name, uri) in channel.missing) and monotonic() < deadline:
                node = generator.choice(self.cluster.nodes)
                await self.request(client, node, channel, f"{name}/{uri}")

    # Broadcasters.

    async def create_channel(self, channel):
        ladder = ",".join(
            f"{name}:{bitrate}:{self.options.cpu_us * bitrate // 120_000}"
            for name, bitrate in BITRATES.items()
            if bitrate
        )
        arguments = [
            "channel",
            "create",
            channel.name,
            "--json",
            "--divergent",
            "--ladder",
            ladder,
            f"--retention={channel.retention_s}s",
            *["--low-latency"] * channel.low_latency,
        ]
        await self.obtain_key(channel, arguments)
        self.write_record(
            "channel",
            channel=channel.name,
            low_latency=channel.low_latency,
            retention_s=channel.retention_s,
            style=channel.style,
        )

    async def obtain_key(self, channel, arguments):
        arguments = [*arguments, "--idempotency-key", os.urandom(16).hex()]
        for _ in range(5):
            if output := await self.run_admin(*arguments):
                channel.stream_key = json.loads(output)["stream_key"]
                return
            await sleep(2)

    async def broadcast_channel(self, channel):
        generator = self.create_random(channel.name)
        while (remaining_s := self.end_time - monotonic()) > 1:
            if channel.style == "steady":
                await self.publish_session(channel, generator, 30, int(remaining_s * 30), "end")
                await sleep(0.2)
                continue
            fps = generator.choice((30, 30, 30, 60, 25, 10))
            frame_count = generator.choice(
                (
                    0,
                    1,
                    2 * fps - 1,
                    2 * fps,
                    2 * fps + 1,
                    4 * fps,
                    *(generator.randrange(30 * fps) for _ in range(8)),
                )
            )
            frame_count = min(frame_count, int(remaining_s * fps))
            ending = generator.choice(("end", "end", "end", "reset", "silent"))
            session = self.start_task(
                self.publish_session(
                    channel, random.Random(generator.random()), fps, frame_count, ending
                )
            )
            action = generator.choice(
                (
                    "wait",
                    "wait",
                    "wait",
                    "replace",
                    *(("end", "end", "rotate-key", "delete") if channel.style == "admin" else ()),
                )
            )
            if action in ("wait", "delete"):
                await session
            else:
                await sleep(generator.uniform(0, frame_count / fps + 0.5))
            if action == "end":
                await self.run_admin("channel", "end", channel.name)
            elif action == "rotate-key":
                await self.obtain_key(channel, ["channel", "rotate-key", channel.name, "--json"])
            elif action == "delete" and self.options.delete:
                for _ in range(10):
                    if await self.run_admin("channel", "delete", channel.name) is not None:
                        break
                await self.create_channel(channel)
                await sleep(2)
                channel.names = {rendition: rendition for rendition in BITRATES}
                channel.deletion_count += 1
            gaps_s = (
                (12, 25, 45, 70) if channel.style == "sparse" else (0, 0, 0, 0.3, 1, 3, 9.8, 13)
            )
            if action != "replace":
                await sleep(min(generator.choice(gaps_s), max(0, self.end_time - monotonic())))

    async def publish_session(self, channel, generator, fps, frame_count, ending):
        session = {"id": generator.getrandbits(52), "acknowledged": 0, "key": channel.stream_key}
        due_times, due_time = [], monotonic()
        for _ in range(frame_count):
            if channel.style != "steady" and generator.random() < 0.02 / fps:
                due_time += generator.uniform(0.5, 7)
            due_times.append(round(due_time, 3))
            due_time += 1 / fps
        self.write_record(
            "session",
            channel=channel.name,
            session=session["id"],
            fps=fps,
            frame_size=channel.frame_size,
            due_times=due_times,
            ending=ending,
        )
        channel.newest_session, failed_cabinets = session, []
        for attempt in itertools.count():
            if monotonic() > self.end_time + 20 or channel.newest_session is not session:
                return
            node = generator.choice(
                [node for node in self.cluster.nodes if node["cabinet"] not in failed_cabinets[-2:]]
            )
            failed_cabinets.append(node["cabinet"])

            def record_event(event, **fields):
                self.write_record(
                    "ingest",
                    channel=channel.name,
                    session=session["id"],
                    attempt=attempt,
                    node=node["id"],
                    event=event,
                    **fields,
                )

            async def send_frames(index):
                for index in range(index, frame_count):
                    await sleep(max(0, due_times[index] - monotonic()))
                    payload = create_payload(channel.frame_size, session["id"], attempt, index)
                    if writer.is_closing():
                        return
                    writer.write(encode_message(FRAME, index.to_bytes(8) + payload))
                    if channel.style != "steady" and generator.random() < 0.06 / fps:
                        record_event("client_reset")
                        return writer.transport.abort()
                if ending == "end":
                    writer.write(encode_message(END))
                    record_event("end_sent")

            writer = sender = None
            record_event("connect")
            try:
                reader, writer = await asyncio.wait_for(
                    asyncio.open_connection(
                        node["host"], node["ingest_port"], local_addr=(harness.CLIENT_HOST, 0)
                    ),
                    0.6,
                )
                hello = {
                    "version": 1,
                    "channel": channel.name,
                    "stream_key": session["key"],
                    "session_id": session["id"],
                    "attempt": attempt,
                    "fps": fps,
                    "gop_frames": 2 * fps,
                }
                writer.write(encode_message(HELLO, json.dumps(hello).encode()))
                hello_time = monotonic()
                while sender or monotonic() < hello_time + 2:
                    async with asyncio.timeout(0.6):
                        size, message_type = struct.unpack(">IB", await reader.readexactly(5))
                        body = await reader.readexactly(size - 1)
                    if message_type == END:
                        return record_event("end", index=frame_count)
                    if message_type == ERROR:
                        record_event("error", **(error := json.loads(body)))
                        if error["retryable"]:
                            break
                        return
                    if message_type in (READY, ACK):
                        index = int.from_bytes(body)
                        record_event("ready" if message_type == READY else "ack", index=index)
                        if message_type == READY:
                            sender = self.start_task(send_frames(index))
                        if ending != "end" and index >= frame_count - 2:
                            if ending == "silent":
                                asyncio.get_running_loop().call_later(20, writer.close)
                                writer = None
                            return record_event("vanish")
                record_event("ready_timeout" if not sender else "closed")
            except TRANSPORT_ERRORS as error:
                record_event("closed", reason=type(error).__name__)
            finally:
                if sender:
                    sender.cancel()
                if writer:
                    writer.transport.abort()
            await sleep(0.03)

    # Faults.

    def is_fully_replicated(self):
        configurations = self.cluster.list_channels()
        for configuration in configurations or ():
            state = self.cluster.get_channel(configuration["channel"])
            if not state or configuration["next_replicas"] or configuration["retiring_replicas"]:
                return False
            replicas = state["replica_states"].values()
            counts = [replica.get("segment_count") or 0 for replica in replicas]
            if any(item["state"] != "active" for item in replicas) or max(counts) > min(counts) + 4:
                return False
        return bool(configurations)

    def list_replica_zones(self):
        """Return the zones of each channel's replicas, or nothing if no controller answers."""
        return {
            item["channel"]: [self.cluster.get_process(node)["zone"] for node in item["replicas"]]
            for item in self.cluster.list_channels() or ()
        }

    def is_spread_over_zones(self):
        return {len(set(zones)) for zones in self.list_replica_zones().values()} == {3}

    async def inject_faults(self, lane):
        generator = self.create_random(f"faults-{lane}")
        await sleep(6)
        while monotonic() < self.end_time - 12:
            kind = generator.choice(self.options.faults.split(","))
            node = generator.choice(self.cluster.nodes)
            targets = generator.choice(([node], self.cluster.get_cabinet(node["cabinet"])))
            if kind == "permanent":
                targets = self.cluster.get_cabinet(node["cabinet"])
            if self.options.zones and kind in ZONE_FAULTS and generator.random() < 0.6:
                # After a repair in two zones, P30 lets the loss of one of them stall a channel.
                if await to_thread(self.is_spread_over_zones):
                    targets = self.cluster.get_zone(node["zone"])
            if self.options.upgrade and self.upgrades and lane == 0 and generator.random() < 0.6:
                kind, targets = "upgrade", self.cluster.get_cabinet(self.upgrades[0][0])
            if kind in ("restart_all", "power_all", "merge", "jitter"):
                targets = self.cluster.processes
            cabinets = {process["cabinet"] for process in targets}
            is_destructive = kind in ("wipe", "rollback", "corrupt")
            if cabinets & self.busy_cabinets or (is_destructive and self.is_disk_degraded):
                await sleep(0.2)
                continue
            self.busy_cabinets |= cabinets
            self.is_disk_degraded |= is_destructive
            if not is_destructive or await to_thread(self.is_fully_replicated):
                await to_thread(self.inject_fault, kind, targets, random.Random(generator.random()))
            self.busy_cabinets -= cabinets
            if is_destructive:
                for _ in range(60):
                    await sleep(2)
                    if await to_thread(self.is_fully_replicated):
                        break
                self.is_disk_degraded = False
            await sleep(
                5 * (self.options.mode == "single") + generator.uniform(0, self.options.max_gap)
            )

    def inject_fault(self, kind, targets, generator):
        """Apply one fault and undo it. Runs in a worker thread."""
        cluster, fault_id = self.cluster, next(self.fault_ids)
        nodes = [process for process in targets if process["role"] == "node"]
        others = [process for process in cluster.processes if process not in targets]
        duration_s = generator.choice((0.1, 0.7, 1, 2, 3, 5, 8, 12)) * self.options.max_fault / 12
        table, node_ids = f"fault{fault_id}", [node["id"] for node in nodes]
        if kind == "long":
            kind = generator.choice(("power", "kill", "partition", "pause", "oneway", "partial"))
            duration_s = generator.uniform(0.5, 1) * self.options.long_fault

        def record_fault(phase, **fields):
            now = monotonic()
            self.loop.call_soon_threadsafe(
                lambda: self.write_record(
                    "fault",
                    time=now,
                    id=fault_id,
                    phase=phase,
                    kind=kind,
                    targets=[process["id"] for process in targets],
                    **fields,
                )
            )

        def hold_rules():
            time.sleep(duration_s)
            cluster.delete_rules(table)

        for process in targets:
            if process["role"] != "etcd" and not cluster.is_running(process):
                record_fault("crash", process=process["id"])
                cluster.start_processes([process])
        record_fault("start")
        detail = None
        if kind in ("kill", "power", "wipe", "sigterm", "restart_all", "power_all"):
            cluster.kill_processes(targets, signal.SIGTERM if kind == "sigterm" else signal.SIGKILL)
            if kind in ("power", "power_all"):
                cluster.erase_evidence(nodes)
            for node in nodes if kind == "wipe" else ():
                shutil.rmtree(node["data_directory"])
            time.sleep(duration_s)
            cluster.start_processes(targets)
        elif kind == "upgrade":
            detail = self.upgrades.pop(0)[1]
            programs = [process for process in targets if process["role"] != "etcd"]
            cluster.kill_processes(programs, signal.SIGTERM)
            cluster.set_protocol_level(programs, detail)
            cluster.start_processes(programs)
        elif kind == "permanent":
            cluster.kill_processes(targets)
            cluster.erase_evidence(nodes)
            time.sleep(120)
            record_fault(
                "repaired",
                configurations=cluster.list_channels(),
                is_replicated=self.is_fully_replicated(),
                etcd=json.loads(cluster.run_command("cluster", "status", "--json"))["etcd"],
            )
            cluster.start_processes(targets)
        elif kind == "surge":
            end = self.channels[0].ends["360p"]
            url = f"http://{nodes[0]['host']}:8080/live/ch0/360p/{end - 1}.seg"
            output = subprocess.run(["wrk", "-t1", "-c500", "-d8s", url], capture_output=True)
            detail = re.search(r"Requests/sec:\s*\d+", output.stdout.decode())[0]
        elif kind == "merge":
            lost = cluster.get_cabinet(detail := generator.choice(nodes)["cabinet"])
            cluster.kill_processes(targets)
            cluster.erase_evidence(nodes)
            cluster.start_processes([process for process in targets if process not in lost])
            time.sleep(generator.uniform(0.6, 1.2) * self.options.long_fault)
            cluster.start_processes(lost)
        elif kind == "rollback":
            cluster.send_signal(nodes, signal.SIGSTOP)
            time.sleep(0.02)
            for node in nodes:
                subprocess.run(
                    ["cp", "-a", node["data_directory"], node["data_directory"] + ".old"]
                )
            cluster.send_signal(nodes, signal.SIGCONT)
            time.sleep(duration_s)
            cluster.kill_processes(nodes)
            for node in nodes:
                shutil.rmtree(node["data_directory"])
                os.rename(node["data_directory"] + ".old", node["data_directory"])
            cluster.start_processes(nodes)
        elif kind == "corrupt":
            paths = [
                path
                for node in nodes
                for path in Path(node["data_directory"]).glob("*/*")
                if path.parent.name != "damaged"
            ]
            logs = [path for path in paths if path.suffix == ".wal"]
            for path in generator.sample(paths, min(10, len(paths))) + logs * 3:
                with contextlib.suppress(OSError, ValueError), open(path, "r+b") as file:
                    file.seek(generator.randrange(path.stat().st_size))
                    file.write(b"\xa5")
            time.sleep(duration_s)
            cluster.kill_processes(nodes)
            cluster.start_processes(nodes)
        elif kind == "pause":
            cluster.send_signal(targets, signal.SIGSTOP)
            time.sleep(duration_s)
            cluster.send_signal(targets, signal.SIGCONT)
        elif kind in ("partition", "oneway", "partial", "peers", "blip"):
            direction = generator.choice(
                {"oneway": ("in", "out"), "partial": ("in", "out", "both")}.get(kind, ("both",))
            )
            peers = None if kind == "partition" else others
            if kind == "partial":
                cabinets = sorted({process["cabinet"] for process in others})
                cabinets = generator.sample(cabinets, generator.randint(1, len(cabinets) - 1))
                peers = [process for process in others if process["cabinet"] in cabinets]
            duration_s = 0.4 if kind == "blip" else duration_s
            detail = [direction, sorted({process["cabinet"] for process in peers or ()})]
            cluster.add_partition(table, targets, direction, peers)
            hold_rules()
        elif kind == "throttle":
            detail, pause_s, deadline = generator.choice((0.3, 0.5, 1, 2, 3)), 0.2, monotonic() + 20
            while monotonic() < deadline:
                cluster.send_signal(nodes, signal.SIGSTOP)
                time.sleep(pause_s := min(detail, pause_s + 0.2))
                cluster.send_signal(nodes, signal.SIGCONT)
                time.sleep(0.1)
        elif kind == "delay":
            detail, options = generator.choice((100, 250, 400, 600, 1000, 2500)), self.options
            for delays_ms in (dict.fromkeys((item["id"] for item in targets), detail), None):
                cluster.set_links(options.rtt, options.rtt / 6, options.loss, delays_ms)
                time.sleep(duration_s + 5 if delays_ms else detail / 1000)
        elif kind == "flap":
            duration_s, up_s = detail = generator.uniform(0.6, 2), generator.uniform(0.3, 2)
            for _ in range(5):
                cluster.add_partition(table, targets)
                hold_rules()
                time.sleep(up_s)
        elif kind == "loss":
            detail, hosts = generator.choice((10, 30, 60)), harness.format_hosts(targets)
            cluster.add_rules(
                table,
                [
                    f"ip {key} {hosts} meta l4proto udp numgen random mod 100 < " f"{detail} drop"
                    for key in ("saddr", "daddr")
                ],
            )
            hold_rules()
        elif kind in ("drain", "remove"):
            # With --dir, `node remove` would also stop the processes.
            output = cluster.run_command(
                "node", kind, *node_ids, check=False, timeout_s=60, is_remote=True
            )
            detail = cluster.last_error if output is None else None
            time.sleep(duration_s)
            for _ in range(20):
                if cluster.run_command("node", "undrain", *node_ids, check=False) is not None:
                    break
                time.sleep(2)
        elif kind in ("disk", "hang"):
            detail = (
                {"hang_encoders": True}
                if kind == "hang"
                else {
                    "disk": generator.choice(
                        ({"full": True}, {"fail_sync": True}, {"fail_read": True}, {"iops": 3})
                    )
                }
            )
            for body in (detail, {}):
                for node in nodes:
                    cluster.request_admin(node, "POST", "/v1/faults", body)
                time.sleep(duration_s if body else 0)
        elif kind == "clock":
            detail = generator.choice((-3600, -30, 30, 3600, 86400))
            for offset_s in (detail, 0):
                for process in targets:
                    cluster.step_clock(process, offset_s)
                time.sleep(duration_s + 3 if offset_s else 1)
        elif kind == "jitter":
            deadline, options = monotonic() + 20, self.options
            while monotonic() < deadline:
                delays = dict.fromkeys(node_ids, generator.uniform(10, 60))
                for extra_delays_ms in (delays, None):
                    cluster.set_links(options.rtt, options.rtt / 6, options.loss, extra_delays_ms)
                    time.sleep(0.06 if extra_delays_ms else 0.01)
        else:
            raise ValueError(f"unknown fault kind {kind}")
        record_fault("end", detail=detail)

    async def sample_resources(self):
        """Record the event loop's lag, the idle time of the cores, and the nodes' resources."""
        prefixes = tuple(f"cpu{core} " for core in os.sched_getaffinity(0))
        for index in itertools.count():
            start = monotonic()
            await sleep(0.05)
            if monotonic() - start > 0.25:
                self.write_record("client_stall", start=start)
            if index % 100:
                continue
            rows = [
                list(map(int, line.split()[1:9]))
                for line in Path("/proc/stat").read_text().splitlines()
                if line.startswith(prefixes)
            ]
            usage = {}
            for node in self.cluster.nodes:
                with contextlib.suppress(OSError, TypeError):
                    status = Path(f"/proc/{node['pid']}/status").read_text()
                    usage[node["id"]] = [
                        int(re.search(r"RssAnon:\s*(\d+)", status)[1]),
                        len(os.listdir(f"/proc/{node['pid']}/fd")),
                        len(os.listdir(f"{node['data_directory']}/segments")),
                    ]
            self.write_record(
                "resources",
                idle=sum(row[3] for row in rows),
                total=sum(map(sum, rows)),
                nodes=usage,
            )

    async def run_workload(self):
        self.loop, nodes = asyncio.get_running_loop(), self.cluster.nodes
        self.loop.set_default_executor(ThreadPoolExecutor(32))
        self.write_record("run", options=vars(self.options), bitrates=BITRATES)
        for channel in self.channels:
            await self.create_channel(channel)
        if self.options.zones:
            self.write_record("replica_zones", channels=self.list_replica_zones())
        if self.backend:
            await self.backend.prepare_channels()
        self.end_time = monotonic() + self.options.duration
        self.start_task(self.sample_resources())
        pinned_nodes = itertools.cycle(sorted(nodes, key=lambda node: node["id"][::-1]))
        workers = self.backend.start_tasks() if self.backend else []
        for channel in self.channels:
            workers.append(self.start_task(self.broadcast_channel(channel)))
            for viewer in (
                self.poll_playlists,
                self.join_channel,
                self.collect_media,
                self.audit_retention,
            ):
                self.start_task(viewer(channel))
            for rendition in BITRATES:
                for index in range(3 if rendition == "source" else 2):
                    self.start_task(
                        self.follow_live_edge(
                            channel,
                            rendition,
                            [next(pinned_nodes)],
                            "pinned",
                            channel.low_latency and index == 0,
                        )
                    )
                self.start_task(
                    self.follow_live_edge(channel, rendition, nodes, "roaming", channel.low_latency)
                )
        lane_count = {"none": 0, "single": 1, "multiple": self.options.lanes}[self.options.mode]
        workers += [self.start_task(self.inject_faults(lane)) for lane in range(lane_count)]
        await asyncio.wait(workers)
        await sleep(17)
        deadline = monotonic() + 120
        while not (is_replicated := await to_thread(self.is_fully_replicated)):
            if monotonic() > deadline:
                break
            await sleep(2)
        if self.options.zones:
            while monotonic() < deadline and not await to_thread(self.is_spread_over_zones):
                await sleep(2)
            self.write_record("replica_zones", channels=await to_thread(self.list_replica_zones))
        for task in list(self.tasks):
            task.cancel()
        self.write_record(
            "final",
            is_replicated=is_replicated,
            exited=[
                process["id"]
                for process in self.cluster.processes
                if process["role"] != "etcd" and not self.cluster.is_running(process)
            ],
            configurations=self.cluster.list_channels(),
            channels=[self.cluster.get_channel(channel.name) for channel in self.channels],
        )
        await asyncio.gather(*map(self.sweep_channel, self.channels))
        if self.backend:
            await asyncio.wait_for(self.backend.record_results(), 180)


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory")
    parser.add_argument("output_directory")
    parser.add_argument("--mode", choices=("none", "single", "multiple"), default="single")
    parser.add_argument(
        "--faults",
        default=ORDINARY_FAULTS,
        help="also restart_all, power_all, merge, permanent, surge, throttle, "
        "delay, clock and jitter",
    )
    for name, default in {
        "seed": 1,
        "duration": 180,
        "channels": 8,
        "cabinets": 5,
        "nodes": 2,
        "retention": 600,
        "frame-size": 400,
        "cpu-us": 100,
        "rtt": 0,
        "loss": 0,
        "lanes": 3,
        "max-gap": 8,
        "max-fault": 12,
        "long-fault": 45,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--delete", action="store_true", help="also delete and recreate channels")
    parser.add_argument("--backend", action="store_true")
    parser.add_argument("--upgrade", action="store_true", help="needs about 240 s")
    parser.add_argument("--zones", default="", help="one per cabinet, such as 1,1,2,2,3,3")
    parser.add_argument("--node-option", action="append", default=["log_level=debug"])
    parser.add_argument("--controller-option", action="append", default=[])
    options = parser.parse_args(arguments)
    if options.upgrade:
        options.backend = True
        options.node_option.append("max_protocol_level=1")
        options.controller_option.append("max_protocol_level=1")
    if options.backend:
        options.controller_option.append("allow_private_webhooks=true")
    return options


def generate_history(options):
    Path(options.output_directory).mkdir(parents=True, exist_ok=True)
    with harness.Cluster(
        options.build_directory,
        options.cabinets,
        options.nodes,
        options.node_option,
        options.controller_option,
        options.zones,
    ) as cluster:
        if "clock" in options.faults:
            cluster.enable_clock_steps(
                [item for item in cluster.processes if item["role"] != "etcd"]
            )
        if options.rtt or options.loss:
            cluster.set_links(options.rtt, options.rtt / 6, options.loss)
            time.sleep(4)
        run = Run(cluster, options)
        try:
            asyncio.run(run.run_workload())
        finally:
            if run.backend:
                run.backend.kill_recorders()
            run.output.close()
            cluster.copy_logs(Path(options.output_directory, "logs"))


if __name__ == "__main__":
    harness.enter_network_namespace()
    generate_history(parse_options())
