"""Records the cluster's own view: channel roles, membership and log events."""

import contextlib
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor

from .cluster import Cluster
from .common import BenchError, Json
from .local_cluster import LocalCluster
from .node_logs import read_log_records
from .recorder import Recorder

MAX_CHANNEL_QUERIES_PER_S = 250


def list_incomplete_replicas(channel: Json) -> list[str]:
    """Return the replicas that store fewer segments than the others, beyond those in transit."""
    states = channel["replica_states"]
    counts = {key: item["segment_count"] for key, item in states.items() if "segment_count" in item}
    expected_count = statistics.median_high(counts.values() or [0]) - 2 * len(channel["renditions"])
    return sorted(node_id for node_id, count in counts.items() if count < expected_count)


class Auditor:
    """Polls on its own thread until the recorder stops, and records changes."""

    def __init__(
        self, scenario: Json, cluster: Cluster, names: list[str], recorder: Recorder
    ) -> None:
        self._min_interval_s = scenario["probes"]["status_interval_s"]
        self._cluster, self._names, self._recorder = cluster, names, recorder
        self._states: dict[str, Json] = {}
        self._membership: Json = {}
        self.thread = threading.Thread(target=self._poll, daemon=True)

    def get_states(self) -> dict[str, Json]:
        """Return the last known roles of each channel."""
        return dict(self._states)

    def _poll(self) -> None:
        interval_s = max(self._min_interval_s, len(self._names) / MAX_CHANNEL_QUERIES_PER_S)
        time_s = self._recorder.get_time()
        with ThreadPoolExecutor(16) as executor:
            while self._recorder.wait_until(time_s):
                time_s = self._recorder.get_time() + interval_s
                membership = executor.submit(self._poll_membership)
                list(executor.map(self._poll_channel, self._names))
                membership.result()

    def _poll_channel(self, name: str) -> None:
        if self._recorder.stop_event.is_set():
            return
        with contextlib.suppress(BenchError):
            reply = self._cluster.get_channel_state(name)
            renditions = {
                key: {field: item[field] for field in ("primary", "standbys", "epoch", "state")}
                for key, item in reply["renditions"].items()
            }
            state = {key: reply[key] for key in ("ingest", "replicas")} | {"renditions": renditions}
            state["incomplete_replicas"] = list_incomplete_replicas(reply)
            if state != self._states.get(name):
                self._states[name] = state
                self._recorder.write_record("roles", channel=name, **state)

    def _poll_membership(self) -> None:
        with contextlib.suppress(BenchError):
            reply = self._cluster.query_any("controller", "/v1/cluster", attempt_count=1)
            membership = {"etcd": sorted(member["id"] for member in reply["etcd"])}
            if membership != self._membership:
                self._membership = membership
                self._recorder.write_record("membership", **membership)


def record_log_events(local: LocalCluster, recorder: Recorder) -> None:
    """Copy the audited events from the logs of nodes and controllers into the history."""

    def get_time_s(event: Json) -> float:
        return float(event["monotonic_ns"]) / 1e9 - recorder.start_monotonic_s

    for process in [*local.cluster.nodes, *local.cluster.list_processes("controller")]:
        for record in read_log_records(local.get_directory(process["id"]), get_time_s):
            recorder.write_record(record.pop("type"), **record)
    recorder.write_record("logs_collected")
