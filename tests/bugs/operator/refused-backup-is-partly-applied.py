#!/usr/bin/python3
"""OPS-2, CLI-1: an invalid backup must get `bad_backup`, and must add no node or revocation.

The files are edited, with a correct sha256. Trigger: an invalid channel follows a valid node and
revocation; a revoked id is a number. Control: the only edit is the invalid channel.
"""

import hashlib
import json

from harness import Cluster, print_step, run_test


def check_promise(program, root_directory, is_control):
    cluster = Cluster(program, root_directory / "mesh").start_cluster("1,1,1")
    cluster.create_channel("final")
    path = root_directory / "backup.json"

    def get_backup():
        cluster.run_command("cluster", "backup", "--out", path)
        return json.loads(path.read_text())

    def restore_state(state):
        text = json.dumps(state, sort_keys=True, separators=(",", ":"))
        digest = hashlib.sha256(text.encode()).hexdigest()
        path.write_text(json.dumps({**backup, "state": state, "sha256": digest}))
        error = cluster.run_command("cluster", "restore", "--from", path, check=False).stderr
        print_step(error.strip())
        return error.startswith("vmesh: bad_backup: ")

    backup = get_backup()
    state = backup["state"]
    edits = {"channels": [{**state["channels"][0], "stream_key_hash": ""}]}
    if not is_control:
        edits |= {"revoked_ids": ["other"], "nodes": [{**state["nodes"][0], "id": "c9-n1"}]}
    is_bad_backup = restore_state(state | edits)
    is_bad_backup &= is_control or restore_state(state | {"revoked_ids": [5]})
    state = get_backup()["state"]
    return {"is_bad_backup": True, "node_count": 3, "revoked_ids": []}, {
        "is_bad_backup": is_bad_backup,
        "node_count": len(state["nodes"]),
        "revoked_ids": state["revoked_ids"],
    }


if __name__ == "__main__":
    run_test(check_promise)
