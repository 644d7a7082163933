"""More channels than the encoders have CPU budget for, and more joins than the uplinks carry."""

import contextlib
import http.client
import re
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import BITRATES
from support.ingest import Broadcaster
from support.viewer import fetch_definitive
from support.waiting import wait_until

JOIN_CONNECTION_COUNT = 300


def list_offered_renditions(node, channel):
    playlist = fetch_definitive(node, f"{channel.name}/index.m3u8").body.decode()
    return set(re.findall(rf"/live/{channel.name}/([^/.]+)[.0-9]*/", playlist))


def test_unwatched_channels_lose_their_top_rendition_and_regain_it(
    unstarted_cluster, create_stream
):
    # A transcoded rendition needs 0.0019 cores, so three nodes carry 15 of the 18. The encoders
    # sleep for that time, so that the configured budget is the only limit, also on a busy machine.
    options = ("--node-option=cores=0.01", "--node-option=encoder_cost_mode=timer")
    cluster = unstarted_cluster.start(*options, cabinet_sizes="1,1,1")
    cluster.ladder = ",".join(f"{name}:{BITRATES[name]}:125" for name in ("720p", "360p"))
    node = cluster.nodes[0]
    watched = create_stream("watched")
    channels = [cluster.create_channel(f"unwatched-{index}") for index in range(8)]
    broadcaster = watched.start_broadcaster()
    watched.wait_for_progress(segment_count=2)

    others = [Broadcaster(channel, cluster.nodes).start() for channel in channels]
    watched.wait_for_progress(segment_count=3)
    offers = [list_offered_renditions(node, channel) for channel in channels]
    assert offers.count({"source", "360p"}) >= 3
    assert all(offer >= {"source", "360p"} for offer in offers)
    for other in others:
        other.finish()

    wait_until(
        lambda: all("720p" in list_offered_renditions(node, channel) for channel in channels),
        "720p in every channel",
    )
    broadcaster.finish()
    watched.verify()
    events = [cluster.read_events(item["id"], "rendition_paused") for item in cluster.nodes]
    paused_channels = {event["channel"] for items in events for event in items}
    assert paused_channels and "watched" not in paused_channels


def test_joins_that_fetch_nothing_withdraw_no_rendition(unstarted_cluster, create_stream):
    cluster = unstarted_cluster.start("--node-option=uplink_mbps=100", cabinet_sizes="1,1,1")
    node, stream = cluster.nodes[0], create_stream("watched")
    joined = cluster.create_channel("joined")
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress(segment_count=1)

    def repeat_join(_):
        connection = http.client.HTTPConnection(node["host"], node["http_port"], timeout=30)
        statuses = set()
        with contextlib.closing(connection):
            while time.monotonic() < end_time:
                connection.request("GET", f"/live/{joined.name}/index.m3u8")
                response = connection.getresponse()
                response.read()
                statuses.add(response.status)
                time.sleep(0.5)
        return statuses

    end_time = time.monotonic() + 12
    with ThreadPoolExecutor(JOIN_CONNECTION_COUNT) as executor:
        results = list(executor.map(repeat_join, range(JOIN_CONNECTION_COUNT)))
    assert 200 in set().union(*results)
    for item in cluster.nodes:
        assert not cluster.read_events(item["id"], "bandwidth_shedding_changed")
    assert "source" in list_offered_renditions(node, stream.channel)
    broadcaster.finish()
    stream.verify()
