#!/usr/bin/python3
"""`cluster restore` must refuse a merge without `logs`, or at least no node may crash on it."""

import copy
import hashlib
import json
import time

from harness import is_running, log, run_reproduction


def reproduce(cluster, is_control):
    cluster.start()
    cluster.create_channel("final", codec="synthetic")
    path = cluster.directory / "backup.json"
    cluster.run_command("cluster", "backup", "--out", path)
    backup = json.loads(path.read_text())
    channel = copy.deepcopy(backup["state"]["channels"][0])
    merge = {"number": 1, "epoch": "100", "logs": [{}, {}, {}] if is_control else []}
    channel.update(name="restored", id="12345", merges=[merge])
    backup["state"]["channels"].append(channel)
    text = json.dumps(backup["state"], sort_keys=True, separators=(",", ":"))
    backup["sha256"] = hashlib.sha256(text.encode()).hexdigest()
    path.write_text(json.dumps(backup))
    result = cluster.run_command("cluster", "restore", "--from", path, check=False)
    log(result.stdout.strip())
    if "sha256" in result.stdout:
        raise RuntimeError(result.stdout)
    cluster.read_manifest()
    time.sleep(3)
    log(f"running before any request: {[is_running(node) for node in cluster.nodes]}")
    statuses = [cluster.fetch_path("restored/360p/0.seg", node)[0] for node in cluster.nodes]
    time.sleep(1)
    exited_ids = [process["id"] for process in cluster.processes if not is_running(process)]
    log((cluster.cluster_directory / cluster.nodes[0]["id"] / "output.log").read_text()[-400:])
    exit_status = None
    if cluster.nodes[0]["id"] in exited_ids:
        child = cluster.restart_process(cluster.nodes[0])
        time.sleep(3)
        cluster.fetch_path("restored/360p/0.seg", cluster.nodes[0])
        time.sleep(1)
        exit_status = child.poll()
    return (
        not exited_ids,
        "bad_backup, or no process exits",
        f"restore exit status {result.returncode}, viewer statuses {statuses}, "
        f"exited {exited_ids}, exit status after a restart {exit_status}",
    )


run_reproduction(reproduce)
