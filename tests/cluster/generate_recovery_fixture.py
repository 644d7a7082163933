"""Writes the fixture of generate_upgrade_fixture.py, plus the state that 0.3.0 introduced.

That is a merged, a recovered and an ended low-latency channel, a revocation and a backup:

unshare -rn python3 tests/cluster/generate_recovery_fixture.py RELEASE/build/vmesh OUTPUT_DIRECTORY
"""

import hashlib
import json
import re
import shutil

from generate_upgrade_fixture import run_generator, write_fixture
from support.cluster import Channel
from support.ingest import GOP_FRAMES, Broadcaster
from support.video import Publisher, create_frames, fetch_body, generate_clip
from support.waiting import wait_until


def list_media_paths(cluster, name):
    """Return the segments, parts and initialization segments that a join of `name` lists."""
    node, paths = cluster.nodes[0], []

    def are_renditions_aligned():
        renditions = cluster.show_channel(name)["renditions"].values()
        return len({rendition["next_sequence"] for rendition in renditions}) == 1

    wait_until(are_renditions_aligned, f"the last segment of each rendition of {name}")
    join = fetch_body(node, f"{name}/index.m3u8").decode()
    for rendition in set(re.findall(rf"/live/({name}/[^/]+)/playlist", join)):
        playlist = fetch_body(node, f"{rendition}/playlist.m3u8").decode()
        files = re.findall(r'^(?:#EXT-X-(?:MAP|PART):.*URI=")?([\w.-]+)', playlist, re.MULTILINE)
        paths += [f"{rendition}/{file}" for file in files]
    return paths


def publish_synthetic_session(cluster, channel):
    cluster.wait_for_active_replicas(channel)
    Broadcaster(channel, cluster.nodes, 2 * GOP_FRAMES).start().finish()
    return list_media_paths(cluster, channel.name)


def recover_channel(cluster, name):
    def try_recovery():
        child = cluster.vmesh.start_command("channel", "recover", name, "--dir", cluster.directory)
        return child.communicate() and child.returncode == 0

    wait_until(try_recovery, f"the recovery of channel {name}")


def create_channels(cluster, clip_path):
    """Return the stream keys, and the digests of all media that was listed."""
    digests = {}

    def record_digests(paths):
        for path in paths:
            digests[path] = hashlib.sha256(fetch_body(cluster.nodes[0], path)).hexdigest()

    recovered = cluster.create_channel("recovered")
    record_digests(publish_synthetic_session(cluster, recovered))
    for node in cluster.nodes[1:]:
        cluster.run_command("fault", "kill", "--node", node["id"])
        shutil.rmtree(node["data_directory"])
    for node in cluster.nodes[1:]:
        cluster.run_command("fault", "heal", "--node", node["id"])
    recover_channel(cluster, "recovered")
    record_digests(publish_synthetic_session(cluster, recovered))

    merged = cluster.create_channel("merged")
    record_digests(publish_synthetic_session(cluster, merged))
    with cluster.inject_fault("kill", cluster.nodes[2:]):
        for action in ("power-loss", "heal"):
            for node in cluster.nodes[:2]:
                cluster.run_command("fault", action, "--node", node["id"])
        recover_channel(cluster, "merged")
    record_digests(publish_synthetic_session(cluster, merged))

    options = ("--codec", "h264", "--low-latency", "--ladder", "72p:40000:1000")
    key = cluster.run_json_command("channel", "create", "ended", *options)["stream_key"]
    ended = Channel("ended", key)
    cluster.wait_for_active_replicas(ended)
    frames = create_frames(generate_clip(clip_path, 4, size="160x90", sample_rate=8000))
    Publisher(ended, cluster.nodes[0], frames).run()
    record_digests(list_media_paths(cluster, "ended"))
    cluster.run_command("channel", "end", "ended")
    return {channel.name: channel.stream_key for channel in (recovered, merged, ended)}, digests


def write_recovery_fixture(cluster, work_directory, output_directory):
    stream_keys, digests = create_channels(cluster, work_directory / "ended.mp4")
    cluster.run_command("credentials", "revoke", "former-admin", "--unregistered")
    write_fixture(cluster, work_directory, output_directory)
    cluster.run_command("cluster", "backup", "--out", output_directory / "backup.json")
    expected_path = output_directory / "expected.json"
    expected = json.loads(expected_path.read_text())
    expected["stream_keys"] |= stream_keys
    expected["digests"] |= dict(sorted(digests.items()))
    expected["revoked_ids"] = ["former-admin"]
    expected_path.write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    run_generator(write_recovery_fixture)
