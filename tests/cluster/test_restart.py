"""A replica restarts while the cabinet of another one is lost for good."""

import os
import signal

import pytest
from support.waiting import wait_until


@pytest.fixture
def cluster(unstarted_cluster):
    """Three cabinets, so that no node can replace a lost replica."""
    return unstarted_cluster.start(cabinet_sizes="1,1,1")


def lose_cabinet(cluster, stream, node):
    stream.exclude_node(node["id"])
    cluster.run_command("fault", "kill", "--cabinet", node["cabinet"])
    stream.wait_for_progress()


def test_channel_continues_under_its_urls_after_a_process_restart(cluster, stream):
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    lost, terminated, killed = cluster.get_replicas(stream.channel)
    lose_cabinet(cluster, stream, lost)
    os.kill(terminated["pid"], signal.SIGTERM)
    wait_until(lambda: cluster.get_process_states()[terminated["id"]] != "running", "the exit")
    for node in (terminated, killed):
        cluster.run_command("fault", "restart", "--node", node["id"])
        stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()
