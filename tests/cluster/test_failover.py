"""Cabinet losses and restarts under load."""

import pytest

from support.ingest import GOP_FRAMES
from support.waiting import wait_until


@pytest.mark.parametrize("role", ["primary", "ingest", "replica"])
@pytest.mark.parametrize("fault", ["partition", "pause", "kill"])
def test_stream_continues_with_one_version_while_a_cabinet_is_down(cluster, stream, fault, role):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    holder = cluster.get_role_holder(stream.channel, role)
    with cluster.inject_fault(fault, cluster.get_cabinet(holder)):
        stream.wait_for_progress(segment_count=2)
        if role != "replica":
            assert cluster.get_role_holder(stream.channel, role) != holder
    stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()
    if role == "primary":
        assert len(stream.get_salts("720p")) >= 2


@pytest.mark.parametrize("shutdown", ["down", "kill"])
def test_whole_cluster_restart_keeps_segments_keys_and_numbering(cluster, stream, shutdown):
    stream.start_broadcaster(frame_count=GOP_FRAMES + 3).finish()
    stream.verify()
    if shutdown == "down":
        cluster.stop()
    else:
        for node in stream.nodes:
            cluster.run_command("fault", "kill", "--cabinet", node["cabinet"])
    assert set(cluster.get_process_states().values()) == {"stopped"}

    cluster.run_command("cluster", "up")
    stream.verify()
    stream.start_broadcaster(frame_count=GOP_FRAMES + 3).finish()
    stream.verify()
    assert len(stream.get_segments("720p")) == 4


def test_second_version_from_a_deposed_primary_is_rejected(
    enable_defect, unstarted_cluster, create_stream
):
    enable_defect("zombie_primary")
    cluster = unstarted_cluster.start()
    stream = create_stream("final")
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    deposed_id = cluster.get_role_holder(stream.channel, "primary")
    with cluster.inject_fault("partition", cluster.get_cabinet(deposed_id)):
        stream.wait_for_progress(segment_count=2)
    rendition = cluster.show_channel("final")["renditions"]["720p"]
    assert rendition["primary"] != deposed_id

    def select_events(node_id, event):
        events = cluster.read_events(node_id, event)
        return [entry for entry in events if entry["log_number"] == 2]  # 720p follows source.

    def get_etag(sequence):
        response = stream.records["720p"].segments.get(sequence)
        return response and response.headers["ETag"].strip('"')

    def find_second_versions():
        return [
            entry
            for entry in select_events(deposed_id, "segment_encoded")
            if get_etag(entry["sequence"]) not in (None, entry["detail"])
        ]

    second_versions = wait_until(find_second_versions, f"a second version at {deposed_id}")
    assert all(entry["epoch"] < rendition["epoch"] for entry in second_versions)
    # The logged digest is comparable with an ETag: they are equal for a segment before the fault.
    encoded_events = select_events(deposed_id, "segment_encoded")
    assert get_etag(0) in [entry["detail"] for entry in encoded_events]
    for event in ("stale_append_rejected", "stale_output_rejected"):
        rejecting_nodes = wait_until(
            lambda: [node for node in stream.nodes if select_events(node["id"], event)], event
        )
        assert all(cluster.get_event_count(node, event) > 0 for node in rejecting_nodes)
    broadcaster.finish()
    stream.verify()
