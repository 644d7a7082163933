"""A channel with broadcasters and viewers, and the check of what they sent and received."""

from support.cluster import BITRATES
from support.codec import Encoder, Segment
from support.ingest import FPS, GOP_FRAMES, Broadcaster
from support.viewer import RenditionRecord, Viewer, fetch_definitive, get_listed_range
from support.waiting import wait_until


class Stream:
    """Creates a divergent channel, with a viewer of 720p at every node, and for each rendition one
    viewer that changes node at each reload."""

    def __init__(self, cluster, name, first_sequence=0):
        self.nodes = cluster.nodes
        self.channel = cluster.create_channel(name)
        self.first_sequence = first_sequence
        suffix = f".{first_sequence + 1}" if first_sequence else ""
        self.records = {
            rendition: RenditionRecord(name, rendition + suffix) for rendition in BITRATES
        }
        self.broadcasters = []  # In the order of their sessions.
        self.viewers = [Viewer(record, self.nodes).start() for record in self.records.values()]
        self.viewers += [Viewer(self.records["720p"], [node]).start() for node in self.nodes]

    def start_broadcaster(self, nodes=None, **options):
        self.broadcasters.append(Broadcaster(self.channel, nodes or self.nodes, **options).start())
        return self.broadcasters[-1]

    def exclude_node(self, node_id):
        """Stop the viewer that uses only this node, and exclude the node from verify()."""
        self.nodes = [node for node in self.nodes if node["id"] != node_id]
        for viewer in list(self.viewers):
            if [node["id"] for node in viewer.nodes] == [node_id]:
                viewer.stop_event.set()
                viewer.join()
                self.viewers.remove(viewer)

    def stop(self):
        for task in self.broadcasters + self.viewers:
            task.stop_event.set()
        for task in self.broadcasters + self.viewers:
            task.join()

    def wait_for_progress(self, segment_count=1):
        """Wait for `segment_count` segments whose last frame is not yet acknowledged."""
        broadcaster = self.broadcasters[-1]
        target = (broadcaster.acknowledged_count // GOP_FRAMES + segment_count) * GOP_FRAMES
        self._wait_for_frames(broadcaster, target)

    def verify(self):
        """Check the ended sessions: each acknowledged frame is in one segment of each rendition,
        and every node and viewer has the reference encoder's bytes."""
        last = self.broadcasters[-1]
        self._wait_for_frames(last, last.acknowledged_count)
        end_sequence = max(self.records["source"].segments) + 1
        self._wait_until(
            lambda: all(viewer.next_sequence == end_sequence for viewer in self.viewers),
            f"every viewer at sequence={end_sequence}",
        )
        sequences = range(self.first_sequence, end_sequence)
        for rendition, record in self.records.items():
            for node in self.nodes:
                playlist = fetch_definitive(node, f"{record.path}/playlist.m3u8").body
                assert get_listed_range(playlist).stop == end_sequence
                for sequence in sequences:
                    response = fetch_definitive(node, f"{record.path}/{sequence}.seg")
                    record.record_segment(node, sequence, response)
            assert sorted(record.segments) == list(sequences)
            self._verify_bytes(rendition)
        assert all(self.get_layout(name) == self.get_layout("source") for name in self.records)

    def get_segments(self, rendition):
        responses = self.records[rendition].segments.copy()
        return [Segment(responses[sequence].body) for sequence in sorted(responses)]

    def get_layout(self, rendition):
        """Return (session_id, first_frame_index, frame_count) of each segment."""
        segments = self.get_segments(rendition)
        return [(item.session_id, item.first_frame_index, len(item.frames)) for item in segments]

    def get_salts(self, rendition):
        """Each owner of a rendition has its own salt."""
        return {salt for segment in self.get_segments(rendition) for salt in segment.salts}

    def _wait_until(self, predicate, description):
        def check_tasks_and_predicate():
            for task in self.broadcasters + self.viewers:
                task.raise_if_failed()
            return predicate()

        wait_until(check_tasks_and_predicate, f"{self.channel.name}: {description}")

    def _wait_for_frames(self, broadcaster, frame_count):
        def has_frames(rendition):
            return any(
                session_id == broadcaster.session_id and first_index + count >= frame_count
                for session_id, first_index, count in self.get_layout(rendition)
            )

        self._wait_until(
            lambda: all(map(has_frames, self.records)), f"{frame_count} frames in each rendition"
        )

    def _verify_bytes(self, rendition):
        record, layout = self.records[rendition], self.get_layout(rendition)
        encoder = Encoder(*record.path.split("/"), BITRATES[rendition], FPS)
        sequence = self.first_sequence
        for broadcaster in self.broadcasters:
            session_id = broadcaster.session_id
            saved_count = sum(count for owner, _, count in layout if owner == session_id)
            assert broadcaster.acknowledged_count <= saved_count <= len(broadcaster.payloads)
            for index in range(0, saved_count, GOP_FRAMES):
                payloads = broadcaster.payloads[index : min(index + GOP_FRAMES, saved_count)]
                body = record.segments[sequence].body
                salts = Segment(body).salts
                expected = encoder.encode_segment(sequence, session_id, index, payloads, salts)
                assert body == expected, f"{record.path}/{sequence}.seg has wrong bytes"
                sequence += 1
        assert sequence == self.first_sequence + len(record.segments), "a segment has no session"
        assert 0 not in self.get_salts(rendition), "the channel is not divergent"
