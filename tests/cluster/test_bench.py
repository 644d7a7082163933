"""Runs vmesh-bench against the real program."""

import json
import os
import signal
import subprocess
from pathlib import Path

from support.waiting import wait_until

SMOKE_SCENARIO = Path(__file__).resolve().parents[2] / "scenarios" / "smoke.json"


def start_bench(vmesh, tmp_path, *arguments):
    (tmp_path / "temporary").mkdir(exist_ok=True)
    environment = vmesh.environment | {"TMPDIR": str(tmp_path / "temporary")}
    argv = [vmesh.path.parent / "vmesh-bench", *arguments]
    pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    vmesh.children.append(subprocess.Popen(argv, env=environment, **pipes))
    return vmesh.children[-1]


def test_smoke_scenario_passes_and_is_checked_again_offline(vmesh, tmp_path):
    output = tmp_path / "output"
    arguments = [SMOKE_SCENARIO, "--out", output, "--set", "viewers.0.https=true"]
    vmesh.wait_for_command(start_bench(vmesh, tmp_path, "run", *arguments))
    report = json.loads((output / "report.json").read_text())
    assert report["valid"] and report["passed"]
    assert report["faults"][0]["move_count"] > 0
    assert report["load"]["segment_response_count"] > report["load"]["recomputed_segment_count"] > 0
    assert report["response_times"]["segment"]["count"] > 0
    assert (output / "timeline.png").exists()
    assert list((tmp_path / "temporary").iterdir()) == []

    vmesh.wait_for_command(start_bench(vmesh, tmp_path, "check", output))
    assert json.loads((output / "report.json").read_text()) == report


def test_smoke_scenario_with_parts_passes(vmesh, tmp_path):
    output = tmp_path / "output"
    arguments = [SMOKE_SCENARIO, "--out", output, "--set", "channels.0.low_latency=true"]
    vmesh.wait_for_command(start_bench(vmesh, tmp_path, "run", *arguments))
    report = json.loads((output / "report.json").read_text())
    assert report["valid"] and report["passed"]
    assert report["response_times"]["part"]["count"] > 0
    assert report["response_times"]["part_delay"]["count"] > 0


def test_sigterm_stops_cluster_and_marks_run_invalid(vmesh, tmp_path):
    output = tmp_path / "output"
    bench = start_bench(vmesh, tmp_path, "run", SMOKE_SCENARIO, "--out", output)
    wait_until(lambda: list(output.glob("history/*-load-*")), "the load generator", timeout_s=120)
    manifest = json.loads(next(tmp_path.glob("temporary/*/cluster/cluster.json")).read_text())
    bench.send_signal(signal.SIGTERM)
    vmesh.wait_for_command(bench, expected_status=1)

    report = json.loads((output / "report.json").read_text())
    assert "interrupted by SIGTERM" in report["invalid_reasons"]
    assert list((tmp_path / "temporary").iterdir()) == []
    assert not any(os.path.exists(f"/proc/{item['pid']}/exe") for item in manifest["processes"])


def test_topology_delays_and_drops_real_packets(vmesh, tmp_path):
    output = tmp_path / "output"
    settings = ["duration_s=6", "faults=[]", "topology.mtu=1280", "topology.rtt_ms=80"]
    arguments = [f"--set={item}" for item in (*settings, "topology.loss_pct=1")]
    # The verdict depends on the machine's speed; the assertions do not.
    start_bench(vmesh, tmp_path, "run", SMOKE_SCENARIO, "--out", output, *arguments).communicate()
    report = json.loads((output / "report.json").read_text())
    links = report["links"]
    assert 1200 <= links["max_packet_bytes"] <= 1280
    assert 0 < links["lost_count"] < 0.03 * links["packet_count"]
    # A commit needs a round trip between cabinets.
    assert report["steady_delay"]["p50_ms"] >= 80


def test_fleet_rehearsal_passes_with_every_host_and_leaves_nothing(vmesh, tmp_path):
    output, scenario = tmp_path / "output", SMOKE_SCENARIO.with_name("fleet_smoke.json")
    arguments = ["fleet", "rehearse", scenario, "--out", output]
    vmesh.wait_for_command(start_bench(vmesh, tmp_path, *arguments))
    report = json.loads((output / "report.json").read_text())
    assert report["passed"] and report["unchecked_promises"] == []
    assert len(report["hardware"]) == len(list(output.glob("host*/result.json.xz"))) == 7
    assert report["faults"][0]["move_count"] > 0
    assert report["response_times"]["steering"]["count"] > 0
    assert report["time_table"]["phases"]["node_ready"]["count"] == 9
    assert "| **Failover delay** |" in (output / "table.md").read_text()
    assert list((tmp_path / "temporary").iterdir()) == []
