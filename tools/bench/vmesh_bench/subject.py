"""Measures one node on cores of its own. The other nodes only stand in for its peers."""

import os
import signal
import time
from collections import Counter

from .common import FAULT_WINDOW_S, BenchError, Json
from .history import History
from .local_cluster import LocalCluster
from .recorder import Recorder
from .schedule import Channel

READY_TIMEOUT_S = 60
MAX_PLACEMENT_COUNT = 600
# By then every controller knows of a change.
PROPAGATION_DELAY_S = 1.5
TAKEOVER_RENDITION_INDEX = 1
# These hold no relayed channel, so the loss of one is only a takeover.
PARTNER_IDS = ["c1-n1", "c2-n1", "c3-n1"]
# While channels are placed, the subject and its partners have room for all attempts.
PLACEMENT_CORES = 200
DELIVERY_THREAD = "vmesh-delivery"


def has_subject_role(role: str, state: Json, node_id: str, rendition_names: list[str]) -> bool:
    """The first partner has the primaries of which `node_id` is a standby, and no others."""
    renditions = [state["renditions"][name] for name in rendition_names]
    successions = [i for i, item in enumerate(renditions) if item["standbys"][:1] == [node_id]]
    holders = {"primary": [node_id], "standby": PARTNER_IDS[:1], "replica": PARTNER_IDS[1:]}[role]
    return (
        node_id in state["replicas"]
        and all(item["primary"] in holders for item in renditions)
        and (role != "standby" or successions == [TAKEOVER_RENDITION_INDEX])
    )


class Subject:
    """The first node of the last cabinet. The second one, the edge, has the probes."""

    def __init__(self, scenario: Json, local: LocalCluster, recorder: Recorder) -> None:
        """Call before the cluster starts: it takes the subject's cores from this process."""
        self._settings, self._local = scenario["subject"], local
        cabinet = f"c{len(scenario['topology']['cabinets'])}"
        self.node_id, self._edge_id = f"{cabinet}-n1", f"{cabinet}-n2"
        cpus, count = sorted(os.sched_getaffinity(0)), self._settings["cores"]
        if len(cpus) <= count:
            raise BenchError(
                f"subject.cores={count} leaves none of {len(cpus)} cores for its peers"
            )
        self._own_cpus, self._other_cpus = cpus[-count:], cpus[:-count]
        os.sched_setaffinity(0, self._other_cpus)
        recorder.record_emulation(
            f"subject: {self.node_id} runs on CPUs {self._own_cpus}; only its links and those of "
            f"{self._edge_id} have delay and loss"
        )

    def list_link_endpoints(self) -> list[Json]:
        """Return the processes, with all stand-ins in one cabinet, which needs no emulator."""
        return [
            item | {"cabinet": key if key in (self.node_id, self._edge_id) else "stand-ins"}
            for key, item in self._local.cluster.processes.items()
        ]

    def create_channels(self, channels: list[Channel]) -> dict[str, str]:
        """Return the stream keys. Renames the channels that have a subject_role."""
        self._set_lifecycle([self.node_id, self._edge_id, *PARTNER_IDS], "drained")
        relayed = [item for item in channels if not item.group["subject_role"]]
        keys, _ = self._local.cluster.create_channels(relayed)
        self._set_lifecycle([self.node_id, *PARTNER_IDS], "active")
        if placed := [item for item in channels if item.group["subject_role"]]:
            self._restart_nodes([self.node_id, *PARTNER_IDS], [f"cores={PLACEMENT_CORES}"])
            time.sleep(PROPAGATION_DELAY_S)
            keys |= self._place_channels(placed)
        self._set_lifecycle([self._edge_id], "active")
        self._restart_subject()
        return keys

    def select_nodes(self, plan: Json) -> Json:
        """Return the plan's nodes: viewers join at the subject, and probes watch at the edge."""
        nodes = {node["id"]: node for node in self._local.cluster.nodes}
        subject, edge = nodes.pop(self.node_id), nodes.pop(self._edge_id)
        stand_ins = [node for node_id, node in nodes.items() if node_id not in PARTNER_IDS]
        if plan["audiences"]:
            return {"nodes": stand_ins, "local_nodes": [subject], "local_join_fraction": 1}
        return {"nodes": stand_ins, "probe_nodes": [edge]}

    def _restart_nodes(self, node_ids: list[str], options: list[str]) -> None:
        for node_id in node_ids:
            argv = self._local.cluster.processes[node_id]["argv"]
            argv[:] = [item for item in argv if not item.startswith("--set=")]
            argv += [f"--set={option}" for option in options]
        self._local.stop_processes(node_ids, signal.SIGTERM)
        self._local.start_processes(node_ids)
        self._local.wait_for_processes(node_ids, "/readyz", READY_TIMEOUT_S)

    def _restart_subject(self) -> None:
        # The stand-ins have no certificate, so every HTTPS viewer stays at the subject.
        directory = self._local.get_directory(self.node_id)
        options = [
            f"cores={self._settings['cores']}",
            f"https_certificate_file={directory}/https.pem",
            f"https_private_key_file={directory}/https.key",
        ]
        os.sched_setaffinity(0, self._own_cpus)
        self._restart_nodes([self.node_id], options + self._settings["node_options"])
        os.sched_setaffinity(0, self._other_cpus)
        if cores := self._settings["delivery_cores"]:
            pid = self._local.get_pid(self.node_id)
            self._local.cpu_groups.limit_thread(pid, DELIVERY_THREAD, cores)

    def _set_lifecycle(self, node_ids: list[str], lifecycle: str) -> None:
        cluster = self._local.cluster
        body = {"nodes": node_ids, "lifecycle": lifecycle}
        cluster.send_request(cluster.list_healthy_ids("controller")[0], "/v1/lifecycle", body, 30)
        time.sleep(PROPAGATION_DELAY_S)

    def _place_channels(self, channels: list[Channel]) -> dict[str, str]:
        """No request chooses a placement, so create channels until each role has turned up."""
        cluster, keys = self._local.cluster, {}
        rejected: list[str] = []
        for channel in channels:
            role, name = channel.group["subject_role"], channel.name
            while True:
                channel.name = f"{name}-{len(rejected)}"
                key = cluster.create_channel(channel)
                state = cluster.get_channel_state(channel.name)
                if has_subject_role(role, state, self.node_id, channel.get_rendition_names()):
                    keys[channel.name] = key
                    break
                rejected.append(channel.name)
                if len(rejected) == MAX_PLACEMENT_COUNT:
                    raise BenchError(f"none of {len(rejected)} placements had subject_role={role}")
        time.sleep(PROPAGATION_DELAY_S)
        cluster.delete_channels(rejected)
        return keys


def summarize_subject(history: History) -> Json:
    """Return the subject's rates in the second half of the load, after the last fault's window."""
    duration_s = history.scenario["duration_s"]
    start_s = max(
        [duration_s / 2, *(item["onset_s"] + FAULT_WINDOW_S for item in history["fault"])]
    )
    samples = [
        item
        for item in history["subject"]
        if start_s <= round(item["time_s"] - item["duration_s"]) and item["time_s"] < duration_s + 1
    ]
    if not samples:
        return {}
    window_s = sum(item["duration_s"] for item in samples)
    cores: Counter[str] = Counter()
    rates: Counter[str] = Counter()
    for item in samples:
        cores.update({name: times[0] / 1e3 / window_s for name, times in item["threads"].items()})
        rates.update({name: value / window_s for name, value in item["metrics"].items()})
    gauges = samples[0]["metrics"]
    received_mbps, sent_mbps = (
        rates[f"vmesh_peer_{k}_bytes_total"] * 8e-6 for k in ("received", "sent")
    )
    # The edge's probes make the subject receive and forward each rendition once.
    ladders_kbps = [item["ladder_kbps"] for item in history.channels.values()]
    payload_gb_per_s = sum(map(sum, ladders_kbps)) * 1e3 / 8e9
    rendition_count = sum(map(len, ladders_kbps))
    return {
        "window_s": window_s,
        "cores": cores.total(),
        "cores_by_thread": dict(cores.most_common()),
        "viewer_mbps": rates["vmesh_viewer_bytes_total"] * 8e-6,
        "received_mbps": received_mbps,
        "sent_mbps": sent_mbps,
        "relayed_mbps": min(received_mbps, sent_mbps),
        "primary_count": gauges.get("vmesh_primaries", 0),
        "replica_count": gauges.get("vmesh_replicas", 0),
        "rendition_count": rendition_count,
        "cpu_s_per_relayed_gb": cores.total() / payload_gb_per_s,
        "cores_per_rendition": cores.total() / rendition_count,
        "packets_per_rendition_s": rates["vmesh_peer_sent_packets_total"] / rendition_count,
    }


def format_subject(subject: Json) -> list[str]:
    threads = ", ".join(f"{k} {v:.3g}" for k, v in subject["cores_by_thread"].items() if v >= 1e-3)
    return [
        f"subject: {subject['cores']:.3g} cores ({threads})",
        f"subject: {subject['primary_count']} primaries, {subject['replica_count']} replicas; "
        f"Mbit/s to viewers {subject['viewer_mbps']:.0f}, "
        f"from peers {subject['received_mbps']:.4g}, to peers {subject['sent_mbps']:.4g}",
        f"subject, all of its work: {subject['cpu_s_per_relayed_gb']:.3g} CPU s per relayed GB; "
        f"per rendition {subject['cores_per_rendition']:.2g} cores and "
        f"{subject['packets_per_rendition_s']:.3g} packets/s",
    ]
