"""Reads and validates a scenario file. docs/scenarios.md describes the format."""

import json
import math
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .common import SEGMENT_S, BenchError, Json, read_json
from .schema import (
    allow_missing,
    create_error,
    expect_boolean,
    expect_choice,
    expect_integer,
    expect_list,
    expect_number,
    expect_object,
    expect_text,
    expect_value,
)

PASS_KEYS = (
    "max_violations",
    "max_recovery_s",
    "steady_delay_p99_ms",
    "failover_delay_p99_ms",
    "failover_delay_max_ms",
    "startup_p99_ms",
    "max_rebuffer_pct",
    "min_watch_pct",
    "min_bitrate_pct",
    "max_refused_pct",
    "max_moves_per_rendition",
    "max_bystander_moved_pct",
    "max_failover_cabinet_pct",
    "max_retained_subscription_pct",
    "max_rss_growth_pct",
    "max_repair_s",
    "max_ladder_start_s",
    "max_on_demand_ladders",
    "max_subject_cores",
    "min_subject_viewer_mbps",
    "min_subject_peer_mbps",
)
# The limits of the object overload.pass.
OVERLOAD_PASS_KEYS = (
    "max_violations",
    "max_early_refusals",
    "min_audience_pct",
    "max_rebuffer_pct",
    "max_unanswered_join_pct",
    "max_moves",
    "max_acknowledgement_increase_ms",
    "bystander_delay_p99_ms",
    "max_peer_packet_pct",
    "max_return_s",
)
PRIORITIES = ("low", "normal", "high")
CHANNEL_ROLES = ("ingest", "transcoder", "standby", "replica", "delivery")
CLIENT_ROLES = ("broadcaster", "viewers")
FLEET_ROLES = ("coordinator", "most_transcoders", "each", "same_as")
RENDITION_NAMES = ("source", "720p", "480p", "360p", "240p", "180p", "144p", "90p")

NAME = expect_text("(?s).+", "a non-empty string")
NUMBER = expect_number()
POSITIVE = expect_number(0.001)
PERCENT = expect_number(0, 100)
FLAG = allow_missing(expect_boolean(), False)
NODE_OPTIONS = allow_missing(expect_list(expect_text(r"\w+=.+", "KEY=VALUE")), [])
CHANNEL_REFERENCE = expect_text(r"(?s).+/\d{1,9}", "group/index")


def validate_encode_cores(value: Any, key: str) -> Any:
    cores = expect_number(0, 64)
    return (expect_list(cores) if isinstance(value, list) else cores)(value, key)


TOPOLOGY = {
    "cabinets": expect_list(expect_integer(1, 250), 3, 254),
    "zones": allow_missing(expect_list(expect_integer(1, 254))),
    "regions": allow_missing(expect_list(expect_integer(1, 254))),
    "node_cores": allow_missing(expect_number(0.01, 1024)),
    "node_uplink_mbps": allow_missing(POSITIVE),
    "cabinet_cores": allow_missing(expect_number(0.01, 1024)),
    "cabinet_uplink_mbps": allow_missing(POSITIVE),
    "cabinet_packets_per_s": allow_missing(expect_number(1, 1e7)),
    "node_storage_mib": allow_missing(expect_integer(1)),
    "rtt_ms": allow_missing(NUMBER, 0),
    "jitter_ms": allow_missing(NUMBER, 0),
    "loss_pct": allow_missing(PERCENT, 0),
    "loss_burst_ms": allow_missing(NUMBER, 0),
    "mtu": allow_missing(expect_integer(576, 65_520)),
    "node_options": NODE_OPTIONS,
    "load_generator_vms": allow_missing(expect_integer(), 0),
    "nodes_per_host": allow_missing(expect_integer(1, 100), 1),
    "local_join_pct": allow_missing(PERCENT),
}
SUBJECT = {
    "cores": expect_integer(1, 1024),
    "delivery_cores": allow_missing(expect_number(0.01, 1)),
    "node_options": NODE_OPTIONS,
}
PROBE_INTERVAL_KEYS = ("join_interval_s", "sample_interval_s", "status_interval_s")
PROBES = {
    "enabled": allow_missing(expect_boolean(), True),
    **dict.fromkeys(PROBE_INTERVAL_KEYS, allow_missing(expect_number(1, 3600), 1)),
}
CHURN = {
    "mean_live_s": allow_missing(POSITIVE),
    "mean_off_s": allow_missing(NUMBER, 0),
    "abrupt_pct": allow_missing(PERCENT, 0),
}
CHANNEL = {
    "group": NAME,
    "count": expect_integer(0, 50_000),
    "ladder_kbps": expect_list(expect_number(0.1, 1e6), 1, len(RENDITION_NAMES)),
    "fps": allow_missing(expect_integer(1, 240), 30),
    "keyframe_ratio": allow_missing(POSITIVE, 1),
    "encode_cores": allow_missing(validate_encode_cores, 0),
    "aligned": FLAG,
    "low_latency": FLAG,
    "start_s": allow_missing(NUMBER, 0),
    "ramp_s": allow_missing(NUMBER, SEGMENT_S),
    "end_s": allow_missing(POSITIVE),
    "priority": allow_missing(expect_choice(*PRIORITIES), "normal"),
    "transcoding": allow_missing(expect_choice("always", "on_demand"), "always"),
    "transcode_min_viewers": allow_missing(expect_integer(1), 1),
    "retention_s": allow_missing(expect_integer(10, 86_400)),
    "subject_role": allow_missing(expect_choice("replica", "primary", "standby")),
    "churn": allow_missing(expect_object(CHURN), {}),
    "on_reconnect": allow_missing(expect_choice("resend", "replace"), "resend"),
    "on_refusal": allow_missing(expect_choice("resume", "restart"), "resume"),
}
POPULARITY = {
    "zipf_exponent": allow_missing(expect_number(0, 50), 0),
    "unwatched_pct": allow_missing(PERCENT, 0),
}
VIEWER = {
    "group": NAME,
    "count": allow_missing(expect_integer(), 0),
    "channel_group": allow_missing(NAME),
    "reload": allow_missing(expect_choice("poll", "blocking"), "poll"),
    "rendition_weights": allow_missing(expect_list(NUMBER, 1), [1, 1, 1, 1]),
    "start_s": allow_missing(NUMBER, 0),
    "ramp_s": allow_missing(NUMBER),
    "https": FLAG,
    "steering": FLAG,
    "abr": FLAG,
    "mean_session_s": allow_missing(POSITIVE),
    "behind_live_s": allow_missing(expect_list(NUMBER, 2, 2), [0, 0]),
    "downlink_kbps": allow_missing(POSITIVE),
    "routing": allow_missing(expect_choice("sticky", "per_request"), "sticky"),
    "timeout_ms": allow_missing(POSITIVE),
    "retry_ms": allow_missing(NUMBER, 0),
    "obeys_retry_after": FLAG,
    "scored": allow_missing(expect_boolean(), True),
}
SURGE = {
    "at_s": allow_missing(NUMBER, 0),
    "channel": allow_missing(CHANNEL_REFERENCE),
    "viewer_group": NAME,
    "add": expect_integer(),
    "ramp_s": allow_missing(NUMBER, 0),
    "hold_s": allow_missing(NUMBER),
    "fall_s": allow_missing(NUMBER, 0),
}
FAULT_ARGUMENTS: dict[str, Json] = {
    "crash": {},
    "power_loss": {},
    "restart": {},
    "pause": {},
    "partition": {
        "direction": allow_missing(expect_choice("in", "out", "both"), "both"),
        "peers": allow_missing(expect_choice("nodes", "clients", "coordinator", "all"), "all"),
    },
    "degrade_link": {
        "delay_ms": allow_missing(NUMBER, 0),
        "loss_pct": allow_missing(PERCENT, 0),
        "mbps": allow_missing(POSITIVE),
    },
    "cpu_limit": {"cores": expect_number(0.001, 1024)},
    "clock_step": {"offset_s": expect_number(-1e9)},
    "disk": {
        "mode": expect_choice("corrupt", "full", "slow", "wipe"),
        "amount": allow_missing(expect_integer()),
    },
    "disconnect": {"mode": allow_missing(expect_choice("reset", "silent"), "reset")},
    "bad_input": {
        "mode": expect_choice(
            "second_publisher", "truncated_frame", "malformed_request", "future_segment"
        )
    },
}
TARGET = {
    "role": expect_choice(*CHANNEL_ROLES, *FLEET_ROLES, *CLIENT_ROLES),
    "scope": allow_missing(expect_choice("node", "cabinet", "zone"), "node"),
    "channel": allow_missing(CHANNEL_REFERENCE),
    "rendition": allow_missing(expect_integer()),
    "count": allow_missing(expect_integer(1)),
    "ref": allow_missing(NAME),
    "avoids_earlier_targets": FLAG,
    "avoids_etcd": FLAG,
}
REPEAT = {"times": expect_integer(1, 100_000), "every_s": allow_missing(NUMBER, 0)}
FAULT = {
    "id": allow_missing(NAME),
    "at_s": NUMBER,
    "phase": allow_missing(expect_number(0, 1)),
    "kind": expect_choice(*FAULT_ARGUMENTS),
    "args": allow_missing(expect_value(lambda value: isinstance(value, dict), "an object"), {}),
    "target": expect_object(TARGET),
    "for_s": allow_missing(NUMBER),
    "repeat": allow_missing(expect_object(REPEAT), {"times": 1}),
    "liveness": allow_missing(expect_choice("bounded", "after_heal")),
}
OVERLOAD = {
    "start_s": POSITIVE,
    "peak_s": POSITIVE,
    "fall_s": POSITIVE,
    "end_s": POSITIVE,
    "capacity_viewers": allow_missing(NUMBER, 0),
    "pass": allow_missing(
        expect_object({key: allow_missing(NUMBER) for key in OVERLOAD_PASS_KEYS}), {}
    ),
}
SCENARIO = {
    "name": allow_missing(expect_text(), ""),
    "purpose": allow_missing(expect_text(), ""),
    "seed": allow_missing(expect_integer(-(2**63), 2**64), 0),
    "platform": allow_missing(expect_choice("single_machine", "multi_host"), "single_machine"),
    "duration_s": expect_number(1, 1e6),
    "ending_s": allow_missing(NUMBER, 0),
    "drain_s": allow_missing(expect_number(0, 1e6), 0),
    "topology": expect_object(TOPOLOGY),
    "channels": expect_list(expect_object(CHANNEL), 1),
    "subject": allow_missing(expect_object(SUBJECT)),
    "probes": allow_missing(expect_object(PROBES), {}),
    "popularity": allow_missing(expect_object(POPULARITY), {}),
    "viewers": allow_missing(expect_list(expect_object(VIEWER)), []),
    "surges": allow_missing(expect_list(expect_object(SURGE)), []),
    "faults": allow_missing(expect_list(expect_object(FAULT)), []),
    "allows_closed_handshakes": FLAG,
    "overload": allow_missing(expect_object(OVERLOAD)),
    "pass": allow_missing(expect_object({key: allow_missing(NUMBER) for key in PASS_KEYS}), {}),
}


def apply_override(document: Any, override: str) -> None:
    """Apply an `override` such as topology.rtt_ms=20 or viewers.0.reload=poll."""
    key, separator, text = override.partition("=")
    try:
        value = json.loads(text)
    except ValueError:
        value = text
    try:
        names = key.split(".") if separator else []
        for name in names[:-1]:
            document = document[int(name)] if isinstance(document, list) else document[name]
        document[int(names[-1]) if isinstance(document, list) else names[-1]] = value
    except (LookupError, TypeError, ValueError):
        raise create_error("--set", override, "KEY=VALUE, with a KEY whose parent exists") from None


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Json:
    """Return the scenario with every key present. Errors name the file and the key."""
    document = read_json(path)
    try:
        for override in overrides:
            apply_override(document, override)
        return validate_scenario(document)
    except BenchError as error:
        raise BenchError(f"{path}: {error}") from None


def validate_scenario(document: Any) -> Json:
    scenario: Json = expect_object(SCENARIO)(document, "")
    for index, fault in enumerate(scenario["faults"]):
        fault["id"] = fault["id"] or f"fault{index}"
    for section, key in (("channels", "group"), ("viewers", "group"), ("faults", "id")):
        names = [item[key] for item in scenario[section]]
        for index, name in enumerate(names):
            if name in names[:index]:
                raise create_error(f"{section}[{index}].{key}", name, "a unique name")
    if not scenario["probes"]["enabled"] and (scenario["viewers"] or scenario["faults"]):
        raise create_error("probes.enabled", False, "true: viewers and faults need probes")
    if scenario["subject"]:
        validate_subject(scenario)
    validate_time(scenario, scenario["ending_s"], "ending_s", scenario["duration_s"])
    validate_shared_caps(scenario["topology"])
    if scenario["overload"]:
        validate_overload(scenario)
    cabinet_count = len(scenario["topology"]["cabinets"])
    for key in ("zones", "regions"):
        if (numbers := scenario["topology"][key]) is not None and len(numbers) != cabinet_count:
            raise create_error(
                f"topology.{key}", numbers, f"{cabinet_count} numbers, one per cabinet"
            )
    if not any(group["count"] for group in scenario["channels"]):
        raise create_error("channels[0].count", 0, "at least one channel")
    for section, validate in (
        ("channels", validate_channel_group),
        ("viewers", validate_viewer_group),
        ("surges", validate_surge),
        ("faults", validate_fault),
    ):
        for index, item in enumerate(scenario[section]):
            validate(scenario, item, f"{section}[{index}]")
    return scenario


def validate_subject(scenario: Json) -> None:
    if scenario["platform"] != "single_machine":
        raise create_error("platform", scenario["platform"], "single_machine for a subject")
    cabinets = scenario["topology"]["cabinets"]
    if len(cabinets) < 7 or cabinets[-1] != 2:
        expected = "at least seven cabinets, and two nodes in the last: the subject and its edge"
        raise create_error("topology.cabinets", cabinets, expected)


def validate_shared_caps(topology: Json) -> None:
    keys = ("node_uplink_mbps", "cabinet_uplink_mbps", "cabinet_packets_per_s")
    if len(used := [key for key in keys if topology[key]]) > 1:
        raise create_error(f"topology.{used[1]}", topology[used[1]], f"none beside {used[0]}")
    if topology["cabinet_packets_per_s"] and not topology["mtu"]:
        raise create_error("topology.mtu", None, "a value beside cabinet_packets_per_s")


def validate_overload(scenario: Json) -> None:
    overload, keys = scenario["overload"], ("start_s", "peak_s", "fall_s", "end_s")
    for previous, key in zip(keys, keys[1:]):
        if overload[key] < overload[previous]:
            expected = f"at least {previous}={overload[previous]}"
            raise create_error(f"overload.{key}", overload[key], expected)
    validate_time(scenario, overload["end_s"], "overload.end_s", get_ending_time(scenario))


def get_ending_time(scenario: Json) -> float:
    """Return when the steady audience starts to leave."""
    return float(scenario["duration_s"] - scenario["ending_s"])


def get_overload_start(scenario: Json) -> float:
    """Return the end of the part of the run to which `pass` applies."""
    return float(scenario["overload"]["start_s"]) if scenario["overload"] else math.inf


def validate_time(scenario: Json, value: float, key: str, limit: float) -> None:
    if value >= limit:
        raise create_error(key, value, f"less than {limit:g} (duration_s={scenario['duration_s']})")


def validate_channel_group(scenario: Json, group: Json, key: str) -> None:
    """Also expands encode_cores to one value per transcoded rendition."""
    validate_time(scenario, group["start_s"], f"{key}.start_s", scenario["duration_s"])
    if group["end_s"] is not None and group["end_s"] < group["start_s"] + 2 * SEGMENT_S:
        expected = f"at least {2 * SEGMENT_S:g} s after start_s={group['start_s']}"
        raise create_error(f"{key}.end_s", group["end_s"], expected)
    if group["subject_role"] and not scenario["subject"]:
        raise create_error(f"{key}.subject_role", group["subject_role"], "none without a subject")
    cores, count = group["encode_cores"], len(group["ladder_kbps"]) - 1
    if not isinstance(cores, list):
        cores = [cores] * count
    if len(cores) not in (count, count + 1):
        raise create_error(f"{key}.encode_cores", cores, "a number, or one for each rendition")
    group["encode_cores"] = cores[len(cores) - count :]


def validate_viewer_group(scenario: Json, group: Json, key: str) -> None:
    validate_time(scenario, group["start_s"], f"{key}.start_s", scenario["duration_s"])
    names = [item["group"] for item in scenario["channels"] if item["count"]]
    allow_missing(expect_choice(*names))(group["channel_group"], f"{key}.channel_group")
    if not any(group["rendition_weights"]):
        weights = group["rendition_weights"]
        raise create_error(f"{key}.rendition_weights", weights, "a positive weight")
    if group["behind_live_s"] != sorted(group["behind_live_s"]):
        raise create_error(f"{key}.behind_live_s", group["behind_live_s"], "[minimum, maximum]")


def find_channel_group(scenario: Json, reference: str, key: str) -> Json:
    name, _, index = reference.rpartition("/")
    groups: list[Json] = [group for group in scenario["channels"] if group["count"]]
    for group in groups:
        if group["group"] == name and index == str(int(index)) and int(index) < group["count"]:
            return group
    ranges = ", ".join(f"{item['group']}/0..{item['count'] - 1}" for item in groups)
    raise create_error(key, reference, f"one of {ranges}")


def validate_surge(scenario: Json, surge: Json, key: str) -> None:
    validate_time(scenario, surge["at_s"], f"{key}.at_s", scenario["duration_s"])
    if surge["channel"]:
        find_channel_group(scenario, surge["channel"], f"{key}.channel")
    names = [group["group"] for group in scenario["viewers"]]
    expect_choice(*names)(surge["viewer_group"], f"{key}.viewer_group")


def validate_fault(scenario: Json, fault: Json, key: str) -> None:
    arguments = expect_object(FAULT_ARGUMENTS[fault["kind"]])(fault["args"], f"{key}.args")
    fault["args"] = arguments
    if fault["kind"] == "disk" and arguments["mode"] in ("corrupt", "slow"):
        expect_integer(1)(arguments["amount"], f"{key}.args.amount")
    end_s = scenario["duration_s"] + scenario["drain_s"]
    validate_time(scenario, fault["at_s"], f"{key}.at_s", end_s)
    times, every_s = fault["repeat"]["times"], fault["repeat"]["every_s"]
    if times > 1 and every_s < (fault["for_s"] or 0):
        raise create_error(f"{key}.repeat.every_s", every_s, f"at least for_s={fault['for_s']}")
    if fault["at_s"] + (times - 1) * every_s >= end_s:
        raise create_error(f"{key}.repeat.times", times, f"a last onset before {end_s:g} s")
    validate_target(scenario, fault, f"{key}.target")


def validate_target(scenario: Json, fault: Json, key: str) -> None:
    target = fault["target"]
    if target["role"] == "same_as":
        earlier = [item for item in scenario["faults"] if item["at_s"] <= fault["at_s"]]
        matches = [item for item in earlier if item["id"] == target["ref"] and item is not fault]
        if not matches:
            raise create_error(f"{key}.ref", target["ref"], "the id of an earlier fault")
        if matches[0]["target"]["role"] in CLIENT_ROLES:
            target = fault["target"] = matches[0]["target"]
        target["channel"] = target["channel"] or matches[0]["target"]["channel"]
    if target["role"] in CLIENT_ROLES and fault["kind"] in ("cpu_limit", "clock_step", "disk"):
        raise create_error(f"{key}.role", target["role"], f"a node's role for {fault['kind']}")
    if target["role"] in CHANNEL_ROLES:
        CHANNEL_REFERENCE(target["channel"], f"{key}.channel")
    if target["channel"] is not None:
        group = find_channel_group(scenario, target["channel"], f"{key}.channel")
        last_index = len(group["ladder_kbps"]) - 1
        allow_missing(expect_integer(0, last_index))(target["rendition"], f"{key}.rendition")


def format_channel_name(group: str, index: int, suffix: str) -> str:
    """Return a valid channel name. `index` counts over all groups, which makes it unique."""
    return f"{re.sub('[^a-z0-9]', '', group.lower())[:30] or 'channel'}-{index}{suffix}"
