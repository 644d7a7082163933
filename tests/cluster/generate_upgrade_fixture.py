"""Writes the data that test_upgrade.py opens. Run it with the release that the data stands for:

unshare -rn python3 tests/cluster/generate_upgrade_fixture.py RELEASE/build/vmesh OUTPUT_DIRECTORY
"""

import hashlib
import json
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from support.cluster import BITRATES, Cluster, Vmesh
from support.etcd import call_etcd
from support.ingest import GOP_FRAMES, Broadcaster
from support.video import Publisher, create_frames, create_video_channel, fetch_body
from support.video import fetch_playlist, generate_clip

OPEN_FRAME_COUNT = GOP_FRAMES + 10


def create_channels(cluster, clip_path):
    """Return the expected.json fields of an H.264 channel, and of one in its second generation."""
    cluster.create_channel("deleted")
    cluster.create_channel("final")
    for name in ("deleted", "final"):
        cluster.run_command("channel", "delete", name)
    revoked_key = cluster.create_channel("final").stream_key
    key = cluster.run_json_command("channel", "rotate-key", "final")["stream_key"]
    video = create_video_channel(cluster, "video", "72p:40000:1000")
    frames = create_frames(generate_clip(clip_path, 4, size="160x90", sample_rate=8000))
    Publisher(video, cluster.nodes[0], frames).run()
    return {"revoked_key": revoked_key, "stream_keys": {"final": key, "video": video.stream_key}}


def write_fixture(cluster, work_directory, output_directory):
    expected = create_channels(cluster, work_directory / "clip.mp4")
    node, paths = cluster.nodes[0], []
    for rendition in ("video/source", "video/72p"):
        for segment in fetch_playlist(node, rendition, 1):
            paths += [f"{rendition}/{segment.map_name}", f"{rendition}/{segment.sequence}.m4s"]
    channel = cluster.create_channel("idle")._replace(
        name="final", stream_key=expected["stream_keys"]["final"]
    )
    Broadcaster(channel, cluster.nodes, 2 * GOP_FRAMES).start().finish()
    cluster.stop()  # After a restart, the first session is only in segment files.
    cluster.start(cabinet_sizes="1,1,1")
    time.sleep(5)
    broadcaster = Broadcaster(channel, cluster.nodes, OPEN_FRAME_COUNT, sends_end=False).start()
    broadcaster.finish()
    time.sleep(1)
    join = fetch_body(node, "final/index.m3u8").decode()
    suffix = expected["rendition_suffix"] = re.search("/final/source([^/]*)/", join)[1]
    paths += [f"final/{name}{suffix}/{10**9 + n}.seg" for name in BITRATES for n in range(3)]
    expected["digests"] = {
        path: hashlib.sha256(fetch_body(node, path)).hexdigest() for path in paths
    }
    # These acknowledged frames are only in the write-ahead logs.
    expected["unsaved_frames"] = [
        hashlib.sha256(payload).hexdigest() for payload in broadcaster.payloads[GOP_FRAMES:]
    ]
    expected["session_id"] = broadcaster.session_id
    subprocess.run(["kill", "-KILL", *(str(node["pid"]) for node in cluster.nodes)], check=True)
    records = call_etcd(cluster, "kv/range", key="AA==", range_end="AA==")["kvs"]

    output_directory.mkdir(exist_ok=True)
    for name, content in (("expected.json", expected), ("etcd.json", records)):
        (output_directory / name).write_text(json.dumps(content, indent=1) + "\n")
    with tarfile.open(output_directory / "nodes.tar.xz", "w:xz") as archive:
        for node in cluster.nodes:
            archive.add(node["data_directory"], f"{node['id']}/data")


def run_generator(write_files):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(Vmesh(Path(sys.argv[1]).resolve(), Path(name)), Path(name) / "cluster")
        try:
            write_files(cluster.start(cabinet_sizes="1,1,1"), Path(name), Path(sys.argv[2]))
        finally:
            cluster.stop()


if __name__ == "__main__":
    run_generator(write_fixture)
