"""Builds the history of a faultless run, which tests then damage."""

import hashlib

from vmesh_bench.history import History
from vmesh_bench.report import create_report
from vmesh_bench.scenario import validate_scenario
from vmesh_bench.timeline import Timeline

RENDITIONS = ["source", "720p", "480p", "360p"]
CHANNELS = ["a", "b"]
FPS, GOP_FRAMES, DELAY_S = 30, 60, 0.02


class HistoryBuilder:
    """Channel a has its roles on n1 to n3, and channel b on n4 to n6. Each node is a cabinet."""

    def __init__(self, duration_s=40):
        self.records = []
        self.document = {
            "duration_s": duration_s,
            "drain_s": 20,
            "topology": {"cabinets": [1] * 7},
            "channels": [{"group": "g", "count": 2, "ladder_kbps": [4, 3, 2, 1]}],
            "viewers": [{"group": "fan", "count": 1}],
            "faults": [],
            "pass": {"max_violations": 0},
        }
        processes = [
            {"id": f"n{index}", "role": "node", "cabinet": f"c{index}", "host": f"h{index}"}
            for index in range(1, 8)
        ]
        ladder = {"renditions": RENDITIONS, "ladder_kbps": [4, 3, 2, 1], "encode_cores": [0, 0, 0]}
        channels = [{"name": name, "fps": FPS, **ladder} for name in CHANNELS]
        run = {"start_unix_s": 0, "shard_count": 1, "process_count": 1}
        self.add_record("run", 0, processes=processes, channels=channels, **run)
        self.add_record("summary", 0, lateness_us=[[1000, 100]], has_viewers=False)
        self.add_record("logs_collected", 0)
        self._add_channel("a", ["n1", "n2", "n3"], duration_s // 2)
        self._add_channel("b", ["n4", "n5", "n6"], duration_s // 2)

    def add_record(self, record_type, time_s, **fields):
        self.records.append({"type": record_type, "time_s": time_s, **fields})

    def find_records(self, record_type, **fields):
        expected = {"type": record_type, **fields}.items()
        return [record for record in self.records if expected <= record.items()]

    def find_record(self, record_type, sequence=5, rendition="720p"):
        return self.find_records(record_type, channel="a", rendition=rendition, sequence=sequence)[
            0
        ]

    def remove_records(self, record_type, **fields):
        removed = set(map(id, self.find_records(record_type, **fields)))
        self.records = [record for record in self.records if id(record) not in removed]

    def add_fault(self, onset_s, for_s, kind="partition", liveness="bounded", times=1, node="n1"):
        fault = {"id": f"fault-{node}", "kind": kind, "for_s": for_s, "liveness": liveness}
        repeat = {"times": times, "every_s": 5}
        self.document["faults"].append(
            fault | {"at_s": onset_s, "target": {"role": "each"}, "repeat": repeat}
        )
        fault |= {"args": {}, "targets": [node], "channel": None, "client_role": None}
        for index in range(times):
            time_s = onset_s + 5 * index
            end_s = None if for_s is None else time_s + for_s
            times_s = {"scheduled_s": time_s, "onset_s": time_s, "end_s": end_s}
            self.add_record(
                "fault", time_s, repeat_index=index, is_external=False, **fault, **times_s
            )

    def add_lease(self, time_s, node, epoch, channel="a", rendition="720p", cause="lease_expired"):
        fields = {"channel": channel, "rendition": rendition, "node": node, "epoch": epoch}
        self.add_record("lease_acquired", time_s, detail=cause, **fields)

    def add_audience(self, viewer_counts, playing_counts):
        """Both map a second to a count, which holds until the next key."""
        totals = dict.fromkeys(("playlist_count", "segment_count", "segment_bytes"), 0)
        experience = {}
        for second in range(1, self.document["duration_s"]):
            for key, counts in (("viewer_count", viewer_counts), ("played_s", playing_counts)):
                experience[key] = counts.get(second, experience.get(key))
            self.add_record("interval", second, groups={"fan": dict(experience)}, **totals)

    def add_failure(self, request, status, time_s=20, **fields):
        defaults = {"channel": "a", "rendition": "720p", "sequence": 2, "host": "h7", "code": ""}
        defaults |= {"has_retry_after": False, "count": 1, "duration_s": 0.01, "client": "fan"}
        self.add_record("failure", time_s, request=request, status=status, **defaults | fields)

    def delay_arrivals(self, start_s, end_s, rendition="720p"):
        """Make the segments of channel a that arrive between the two times arrive at `end_s`."""
        for record_type in ("arrival", "entry", "body"):
            for record in self.find_records(record_type, channel="a", rendition=rendition):
                if start_s < record["time_s"] < end_s:
                    record["time_s"] = end_s

    def add_parts(self, sequence=5, rendition="720p"):
        """Add the six parts of a segment of channel a."""
        key = {"channel": "a", "rendition": rendition, "sequence": sequence}
        self.find_record("segment", sequence, rendition)["frame_hashes"] = list(range(GOP_FRAMES))
        for index in range(6):
            time_s = (sequence * GOP_FRAMES + 10 * index + 9) / FPS + DELAY_S
            for node in ("n2", "n3") if index < 5 else ():
                self.add_record("part_synced", time_s - 0.01, node=node, detail=str(index), **key)
            part = key | {"index": index, "host": "h7"}
            entry = {"uri": f"{sequence}.{index}.seg", "duration_s": 0.33333, "target_s": 0.34}
            entry |= {"is_independent": index == 0, "is_final": index == 5}
            self.add_record("part_entry", time_s, **entry, **part)
            self.add_record("part_body", time_s, hash=index, **part)
            frame_hashes = list(range(10 * index, 10 * index + 10))
            self.add_record("part", time_s, frame_hashes=frame_hashes, **part)

    def create_report(self):
        return create_report(Timeline(History(validate_scenario(self.document), self.records)))

    def _add_channel(self, channel, nodes, segment_count):
        frame_count = segment_count * GOP_FRAMES
        session = {"channel": channel, "session_id": ord(channel), "start_s": 0}
        session |= dict.fromkeys(("frame_count", "sent_count", "acknowledged_count"), frame_count)
        session |= {"acknowledgement_delays_ms": [5] * segment_count}
        self.add_record("session", 2 * segment_count, ending="end", outcome="ended", **session)
        roles = dict.fromkeys(RENDITIONS, {"primary": nodes[0], "standbys": nodes[1:], "epoch": 1})
        self.add_record(
            "roles", 0, channel=channel, ingest=nodes[0], replicas=nodes, renditions=roles
        )
        self.add_record("offer", 2, channel=channel, renditions=RENDITIONS)
        for rendition in RENDITIONS:
            self.add_lease(-1, nodes[0], 1, channel, rendition)
            for sequence in range(segment_count):
                self._add_segment(channel, rendition, sequence, nodes)

    def _add_segment(self, channel, rendition, sequence, nodes):
        key = {"channel": channel, "rendition": rendition, "sequence": sequence}
        time_s = ((sequence + 1) * GOP_FRAMES - 1) / FPS + DELAY_S
        for node in nodes[1:]:
            self.add_record("segment_synced", time_s - 0.01, node=node, epoch=1, **key)
            self.add_record(
                "checkpoint_received", time_s, node=node, **key | {"sequence": sequence + 1}
            )
        entry = {"uri": f"{sequence}.seg", "duration_s": 2, "discontinuity": 0}
        self.add_record("entry", time_s, target_duration_s=2, **entry, **key)
        self.add_record("arrival", time_s, host="h7", **key)
        self.add_record("body", time_s, hash=sequence, host="h7", **key)
        first_state = hashlib.sha256(f"{channel}/{rendition}".encode()).hexdigest()[:16] + ":0"
        segment = {
            "hash": sequence,
            "verdict": "correct",
            "session_id": ord(channel),
            "first_frame_index": sequence * GOP_FRAMES,
            "frame_count": GOP_FRAMES,
            "initial_state": f"state{sequence}" if sequence else first_state,
            "final_state": f"state{sequence + 1}",
        }
        self.add_record("segment", time_s, **segment, **key)
