"""Derives every broadcast and fault onset from the seed, before the run starts."""

import math
import random
from dataclasses import dataclass, field
from operator import itemgetter

from .common import SEGMENT_S, Json
from .scenario import CLIENT_ROLES, RENDITION_NAMES, format_channel_name

SECOND_PUBLISHER_DEFAULT_S = 3.0
# A broadcaster that expects to be fenced gives up after this long.
FENCE_TIMEOUT_S = 4.0
# Separates the last frame of a broadcast from the HELLO of the next.
MIN_OFF_AIR_S = 0.5
# Viewers leave in this first part of ending_s, and broadcasts end in the rest.
LEAVING_FRACTION = 2 / 3


@dataclass
class Broadcast:
    start_s: float
    end_s: float
    ending: str  # "end", "vanish" or "fenced"


@dataclass
class Channel:
    index: int
    reference: str  # "group/index"
    name: str
    group: Json
    broadcasts: list[Broadcast] = field(default_factory=list)

    def get_rendition_names(self) -> list[str]:
        return list(RENDITION_NAMES[: len(self.group["ladder_kbps"])])

    def find_broadcast(self, time_s: float) -> Broadcast:
        """Return the last broadcast that starts by `time_s`, else the first."""
        started = [item for item in self.broadcasts if item.start_s <= time_s]
        return started[-1] if started else self.broadcasts[0]


@dataclass
class ScheduledFault:
    fault: Json
    onsets_s: list[float]
    channel: Channel | None
    client_role: str | None  # Set if the load generator applies the fault.


@dataclass
class Schedule:
    channels: list[Channel]
    faults: list[ScheduledFault]


def create_random(scenario: Json, purpose: str) -> random.Random:
    return random.Random(f"{scenario['seed']}/{purpose}")


def create_schedule(scenario: Json, name_suffix: str = "") -> Schedule:
    named = {surge["channel"] for surge in scenario["surges"]}
    named |= {fault["target"]["channel"] for fault in scenario["faults"]}
    channels: dict[str, Channel] = {}
    for group in scenario["channels"]:
        for index in range(group["count"]):
            name = format_channel_name(group["group"], len(channels), name_suffix)
            channel = Channel(len(channels), f"{group['group']}/{index}", name, group)
            channel.broadcasts = draw_broadcasts(scenario, channel, channel.reference not in named)
            channels[channel.reference] = channel
    faults = sorted(scenario["faults"], key=itemgetter("at_s"))
    return Schedule(list(channels.values()), [schedule_fault(item, channels) for item in faults])


def draw_end_time(scenario: Json, channel: Channel) -> float:
    spread_s = (1 - LEAVING_FRACTION) * scenario["ending_s"]
    generator = create_random(scenario, f"end/{channel.reference}")
    end_s = scenario["duration_s"] - generator.uniform(0, spread_s)
    earliest_s = min(channel.group["start_s"] + 2 * SEGMENT_S, scenario["duration_s"])
    return float(min(max(end_s, earliest_s), channel.group["end_s"] or math.inf))


def draw_broadcasts(scenario: Json, channel: Channel, has_churn: bool) -> list[Broadcast]:
    generator = create_random(scenario, channel.reference)
    group, churn = channel.group, channel.group["churn"]
    duration_s = draw_end_time(scenario, channel)
    start_s = group["start_s"]
    if not group["aligned"]:
        start_s += generator.uniform(0, min(group["ramp_s"], (duration_s - start_s) / 2))
    broadcasts: list[Broadcast] = []
    while not broadcasts or start_s < duration_s - 1:
        end_s = math.inf
        if has_churn and churn["mean_live_s"]:
            end_s = start_s + max(1.0, generator.expovariate(1 / churn["mean_live_s"]))
        vanishes = end_s < duration_s and generator.uniform(0, 100) < churn["abrupt_pct"]
        broadcasts.append(
            Broadcast(start_s, min(end_s, duration_s), "vanish" if vanishes else "end")
        )
        start_s = end_s + max(MIN_OFF_AIR_S, generator.expovariate(1) * churn["mean_off_s"])
        if group["aligned"] and start_s < duration_s:
            start_s += (group["start_s"] - start_s) % SEGMENT_S
    return broadcasts


def get_client_role(fault: Json) -> str | None:
    role: str = fault["target"]["role"]
    if fault["kind"] == "bad_input":
        is_ingest = fault["args"]["mode"] in ("second_publisher", "truncated_frame")
        return "broadcaster" if is_ingest else None
    if fault["kind"] == "disconnect" and role not in CLIENT_ROLES:
        return "broadcaster" if role == "ingest" else "viewers"
    return role if role in CLIENT_ROLES else None


def is_instantaneous(fault: Json) -> bool:
    """True if a missing for_s means "at once", not "permanent"."""
    mode = fault["args"].get("mode")
    kinds = ("restart", "disconnect", "bad_input")
    return fault["kind"] in kinds or mode in ("corrupt", "wipe")


def schedule_fault(fault: Json, channels: dict[str, Channel]) -> ScheduledFault:
    channel = channels.get(fault["target"]["channel"])
    onset_s = fault["at_s"]
    if fault["phase"] is not None:
        start_s = (channel or next(iter(channels.values()))).find_broadcast(onset_s).start_s
        onset_s += (start_s + fault["phase"] * SEGMENT_S - onset_s) % SEGMENT_S
    repeat = fault["repeat"]
    onsets_s = [onset_s + index * repeat["every_s"] for index in range(repeat["times"])]
    client_role = get_client_role(fault)
    for target in [channel] if channel else channels.values():
        if fault["args"].get("mode") == "second_publisher":
            for time_s in onsets_s:
                add_second_publisher(target, time_s, fault["for_s"] or SECOND_PUBLISHER_DEFAULT_S)
        elif client_role == "broadcaster" and is_permanent_outage(fault):
            remove_broadcaster(target, onset_s)
    return ScheduledFault(fault, onsets_s, channel, client_role)


def is_permanent_outage(fault: Json) -> bool:
    is_outage = fault["kind"] != "degrade_link" and not is_instantaneous(fault)
    return is_outage and fault["for_s"] is None


def remove_broadcaster(channel: Channel, time_s: float) -> None:
    last = channel.find_broadcast(time_s)
    del channel.broadcasts[channel.broadcasts.index(last) + 1 :]
    if time_s < last.end_s:
        last.end_s, last.ending = max(time_s, last.start_s), "vanish"


def add_second_publisher(channel: Channel, time_s: float, duration_s: float) -> None:
    """Overlap the broadcast at `time_s` with another. The first one's source then returns."""
    first = channel.find_broadcast(time_s)
    if not first.start_s < time_s < first.end_s - 1:
        return
    added = [Broadcast(time_s, min(time_s + duration_s, first.end_s), "end")]
    if added[0].end_s + MIN_OFF_AIR_S < first.end_s - 1:
        added.append(Broadcast(added[0].end_s + MIN_OFF_AIR_S, first.end_s, first.ending))
    first.end_s, first.ending = min(first.end_s, time_s + FENCE_TIMEOUT_S), "fenced"
    position = channel.broadcasts.index(first) + 1
    channel.broadcasts[position:position] = added
