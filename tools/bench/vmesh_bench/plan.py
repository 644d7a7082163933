"""Splits the load over generator processes. load/plan.h reads the result."""

import math
import os
import resource
from dataclasses import dataclass

from .common import RETENTION_S, SEGMENT_S, Json
from .scenario import get_ending_time
from .schedule import (
    LEAVING_FRACTION,
    MIN_OFF_AIR_S,
    Channel,
    Schedule,
    ScheduledFault,
    create_random,
    is_permanent_outage,
)

# Clients have their own loopback addresses, for packet filters and for more ephemeral ports.
BROADCASTER_NETWORK, PROBE_NETWORK, VIEWER_NETWORK = "127.200", "127.201", "127.202"
CLIENT_ADDRESSES = "127.200.0.0/14"

# Low enough that a process stays punctual when a segment wakes all its viewers at once.
MAX_VIEWERS_PER_PROCESS = 9000
PARTS_PER_SEGMENT = 6
# A generator host runs no node, so it spreads a smaller load over its cores too.
MIN_VIEWERS_PER_PROCESS = 1000
MAX_VIEWER_BPS_PER_PROCESS = 500e6
# Blocked viewers fetch together, and timers wait while a process reads that burst. So a tight
# limit of steady_delay_p99_ms, of which lateness may be a tenth, lowers the rate of a process.
VIEWER_BPS_PER_MS_OF_DELAY_LIMIT = 2e6
MAX_CHANNELS_PER_PROCESS = 25
MAX_CHANNEL_BPS_PER_PROCESS = 200e6
# The steady population joins at no more than this rate.
INITIAL_JOINS_PER_S = 30_000
# Between the probe's joins of an on-demand channel with a surge: the error of max_ladder_start_s.
RAID_JOIN_INTERVAL_S = 0.25


@dataclass(frozen=True)
class Shard:
    """The part of the load that one generator host runs."""

    index: int = 0
    count: int = 1


def format_address(network: str, index: int) -> str:
    return f"{network}.{index // 250}.{index % 250 + 1}"


def get_mean_bitrate_bps(scenario: Json, viewer_group: Json) -> float:
    """Return the mean preferred bitrate on the most demanding ladder."""
    weights = viewer_group["rendition_weights"]
    mean_kbps: float = max(
        sum(weight * ladder[min(index, len(ladder) - 1)] for index, weight in enumerate(weights))
        / float(sum(weights))
        for ladder in (group["ladder_kbps"] for group in scenario["channels"])
    )
    return 1e3 * mean_kbps


def create_channel_plan(scenario: Json, channel: Channel, watched_count: int) -> Json:
    generator = create_random(scenario, f"sessions/{channel.name}")
    on_air: list[list[float]] = []
    for item in channel.broadcasts:
        if on_air and item.start_s <= on_air[-1][1] + MIN_OFF_AIR_S + 1e-6:
            on_air[-1][1] = item.end_s
        else:
            on_air.append([item.start_s, item.end_s])
    fps, is_on_demand = channel.group["fps"], channel.group["transcoding"] == "on_demand"
    join_interval_s = scenario["probes"]["join_interval_s"]
    if is_on_demand and any(item["channel"] == channel.reference for item in scenario["surges"]):
        join_interval_s = RAID_JOIN_INTERVAL_S
    broadcasts = [
        {
            "session_id": generator.getrandbits(52),
            "start_s": item.start_s,
            "frame_count": max(1, int((item.end_s - item.start_s) * fps)),
            "ending": item.ending,
        }
        for item in channel.broadcasts
    ]
    return {
        "name": channel.name,
        "stream_key": "",
        "source_address": "",
        "fps": fps,
        "keyframe_ratio": channel.group["keyframe_ratio"],
        "replaces_frames": channel.group["on_reconnect"] == "replace",
        "restarts_after_refusal": channel.group["on_refusal"] == "restart",
        "is_on_demand": is_on_demand,
        "join_interval_s": join_interval_s,
        "is_watched": channel.index < watched_count,
        "low_latency": channel.group["low_latency"],
        "retention_s": channel.group["retention_s"] or RETENTION_S,
        "is_probed": scenario["probes"]["enabled"],
        "rendition_names": channel.get_rendition_names(),
        "bitrates_bps": [round(kbps * 1e3) for kbps in channel.group["ladder_kbps"]],
        "broadcasts": broadcasts,
        "on_air": on_air,
    }


def create_viewer_group_plan(group: Json) -> Json:
    copied = ("group", "abr", "obeys_retry_after", "rendition_weights", "behind_live_s")
    return {key: group[key] for key in copied} | {
        "is_blocking": group["reload"] == "blocking",
        "uses_https": group["https"],
        "uses_steering": group["steering"],
        "routes_per_request": group["routing"] == "per_request",
        "mean_session_s": group["mean_session_s"] or 0,
        "downlink_kbps": group["downlink_kbps"] or 0,
        "timeout_s": (group["timeout_ms"] or 0) / 1e3,
        "retry_s": max(group["retry_ms"], 1) / 1e3,
    }


def create_audiences(scenario: Json, schedule: Schedule) -> list[Json]:
    ending_s = get_ending_time(scenario)
    final_leave_s = [ending_s, ending_s + LEAVING_FRACTION * scenario["ending_s"]]
    names = [group["group"] for group in scenario["viewers"]]
    references = [channel.reference for channel in schedule.channels]
    ramp_s = sum(group["count"] for group in scenario["viewers"]) / INITIAL_JOINS_PER_S
    default_ramp_s = ramp_s + 2 * SEGMENT_S if ramp_s > SEGMENT_S else SEGMENT_S
    rows = []
    for index, group in enumerate(scenario["viewers"]):
        ramp_s = default_ramp_s if group["ramp_s"] is None else group["ramp_s"]
        join_s = [group["start_s"], group["start_s"] + ramp_s]
        channel_indexes = [
            channel.index
            for channel in schedule.channels
            if channel.group["group"] == group["channel_group"]
        ] or [-1]
        for offset, channel_index in enumerate(channel_indexes):
            count = len(range(offset, group["count"], len(channel_indexes)))
            rows.append((index, channel_index, count, join_s, final_leave_s))
    for surge in scenario["surges"]:
        peak_s = surge["at_s"] + surge["ramp_s"]
        channel_index = references.index(surge["channel"]) if surge["channel"] else -1
        indexes = names.index(surge["viewer_group"]), channel_index
        leave_s = final_leave_s
        if surge["hold_s"] is not None:
            leave_s = [peak_s + surge["hold_s"], peak_s + surge["hold_s"] + surge["fall_s"]]
        rows.append((*indexes, surge["add"], [surge["at_s"], peak_s], leave_s))
    keys = ("group_index", "channel_index", "count", "join_s", "leave_s")
    return [dict(zip(keys, row)) for row in rows]


def create_client_faults(scheduled: ScheduledFault) -> list[Json]:
    fault = scheduled.fault
    modes = {"crash": "reset", "restart": "reset", "degrade_link": "delay"}
    mode = fault["args"].get("mode") or modes.get(fault["kind"], "silent")
    if scheduled.client_role is None or mode == "second_publisher":
        return []
    duration_s = 0 if mode == "truncated_frame" else fault["for_s"] or 0
    if fault["for_s"] is None and (mode == "delay" or is_permanent_outage(fault)):
        if mode != "delay" and scheduled.client_role == "broadcaster":
            return []  # The schedule ends the broadcast.
        duration_s = 1e9
    return [
        {
            "role": scheduled.client_role,
            "channel_index": scheduled.channel.index if scheduled.channel else -1,
            "mode": mode,
            "at_s": onset_s,
            "until_s": onset_s + duration_s,
            "delay_s": fault["args"].get("delay_ms", 0) / 1e3,
        }
        for onset_s in scheduled.onsets_s
    ]


def count_viewer_processes(scenario: Json, audiences: list[Json], shard: Shard) -> int:
    # A viewer holds one descriptor, one more after a silent disconnect, and one for steering.
    descriptor_count = 2 + any(group["steering"] for group in scenario["viewers"])
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    max_viewer_count = min(MAX_VIEWERS_PER_PROCESS, (descriptor_limit - 64) // descriptor_count)
    viewer_count = sum(audience["count"] for audience in audiences)
    total_bps = sum(
        item["count"] * get_mean_bitrate_bps(scenario, scenario["viewers"][item["group_index"]])
        for item in audiences
    )
    useful_count = (os.cpu_count() or 1) * shard.count
    limit_ms = scenario["pass"]["steady_delay_p99_ms"] or math.inf
    max_bps = min(MAX_VIEWER_BPS_PER_PROCESS, VIEWER_BPS_PER_MS_OF_DELAY_LIMIT * limit_ms)
    preferred_count = total_bps / max_bps
    if any(group["low_latency"] for group in scenario["channels"]):
        request_load = PARTS_PER_SEGMENT * viewer_count / MAX_VIEWERS_PER_PROCESS
        preferred_count = max(preferred_count, request_load)
    if scenario["platform"] == "multi_host" and scenario["topology"]["local_join_pct"] is None:
        preferred_count = max(preferred_count, viewer_count / MIN_VIEWERS_PER_PROCESS)
    load: float = max(viewer_count / max_viewer_count, min(useful_count, preferred_count))
    return math.ceil(load / shard.count)


def split_audiences(audiences: list[Json], offset: int, stride: int) -> list[Json]:
    """Return every `stride`th viewer from `offset` on, counted over all `audiences`."""
    parts = []
    for item in audiences:
        parts.append(item | {"count": len(range(offset, item["count"], stride))})
        offset = (offset - item["count"]) % stride
    return parts


def remove_unused_channels(plan: Json) -> Json:
    """Keep the channels that the process publishes, or that its viewers may watch."""
    audiences = [item for item in plan["audiences"] if item["count"]]
    watched = {item["channel_index"] for item in audiences}
    kept = [
        index
        for index, channel in enumerate(plan["channels"])
        if channel["stream_key"] or index in watched or (channel["is_watched"] and -1 in watched)
    ]
    new_indexes = {-1: -1} | {index: new_index for new_index, index in enumerate(kept)}

    def renumber_items(items: list[Json]) -> list[Json]:
        return [
            item | {"channel_index": new_indexes[item["channel_index"]]}
            for item in items
            if item["channel_index"] in new_indexes
        ]

    return plan | {
        "channels": [plan["channels"][index] for index in kept],
        "audiences": renumber_items(audiences),
        "faults": renumber_items(plan["faults"]),
    }


def create_plans(
    scenario: Json,
    schedule: Schedule,
    stream_keys: dict[str, str],
    shard: Shard,
    has_viewers: bool = True,
) -> list[Json]:
    """Return one plan per process. Publishes and probes the channels in `stream_keys`."""
    is_local = scenario["platform"] == "single_machine"
    channel_count = len(schedule.channels)
    unwatched_count = round(channel_count * scenario["popularity"]["unwatched_pct"] / 100)
    channels = [
        create_channel_plan(scenario, channel, channel_count - unwatched_count)
        for channel in schedule.channels
    ]
    plans: list[Json] = []

    def add_plan(network: str, fields: Json) -> None:
        generator = create_random(scenario, f"process/{shard.index}/{len(plans)}")
        defaults = {
            "seed": generator.getrandbits(63),
            "duration_s": scenario["duration_s"],
            "end_s": scenario["duration_s"] + scenario["drain_s"],
            "overload_start_s": scenario["overload"]["start_s"] if scenario["overload"] else 0,
            "zipf_exponent": scenario["popularity"]["zipf_exponent"],
            "sample_interval_s": scenario["probes"]["sample_interval_s"],
            "source_address": format_address(network, len(plans)) if is_local else "",
            "local_nodes": [],
            "probe_nodes": [],
            "local_join_fraction": (scenario["topology"]["local_join_pct"] or 0) / 100,
            "channels": channels,
            "viewer_groups": [create_viewer_group_plan(group) for group in scenario["viewers"]],
            "audiences": [],
            "faults": [item for fault in schedule.faults for item in create_client_faults(fault)],
        }
        plans.append(remove_unused_channels(defaults | fields))

    owned = [index for index, channel in enumerate(channels) if channel["name"] in stream_keys]
    owned_bps = sum(sum(channels[index]["bitrates_bps"]) for index in owned)
    load = max(len(owned) / MAX_CHANNELS_PER_PROCESS, owned_bps / MAX_CHANNEL_BPS_PER_PROCESS)
    for process_index in range(math.ceil(load)):
        process_channels = list(channels)
        for index in owned[process_index :: math.ceil(load)]:
            process_channels[index] = channels[index] | {
                "stream_key": stream_keys[channels[index]["name"]],
                "source_address": format_address(BROADCASTER_NETWORK, index) if is_local else "",
            }
        add_plan(PROBE_NETWORK, {"channels": process_channels})

    audiences = create_audiences(scenario, schedule)
    process_count = count_viewer_processes(scenario, audiences, shard) if has_viewers else 0
    for process_index in range(process_count):
        offset, stride = process_index * shard.count + shard.index, process_count * shard.count
        parts = split_audiences(audiences, offset, stride)
        if any(item["count"] for item in parts):
            add_plan(VIEWER_NETWORK, {"audiences": parts})
    return plans
