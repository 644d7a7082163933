#!/usr/bin/python3
"""No cabinet may be first standby of much over 1.5 times its share of another's encoders (P17).

24 channels are placed while one of four cabinets is drained, which then returns idle. The control
drains none. Source renditions, which cost almost nothing, are not counted.
"""

import collections
import math
import time

import harness
from harness import Cluster

LADDER = "720p:120000:2000,480p:80000:2000,360p:40000:2000"


def check_promise(build_directory, is_control):
    with Cluster(build_directory, 4, 1) as cluster:
        node_id = cluster.nodes[-1]["id"]
        if not is_control:
            cluster.run_command("node", "drain", node_id)
        for index in range(24):
            cluster.create_channel(f"match{index}", ladder=LADDER)
        if not is_control:
            cluster.run_command("node", "undrain", node_id)
        time.sleep(20)
        standby_counts = collections.defaultdict(collections.Counter)
        for channel in harness.wait_until(cluster.list_channels, 60, "channel list"):
            for rendition in channel["renditions"][1:]:
                primary, standby = rendition["candidates"][:2]
                standby_counts[primary][standby] += 1
        return (
            all(
                max(counts.values()) <= math.ceil(1.5 * counts.total() / 3) + 1
                for counts in standby_counts.values()
            ),
            "at most 1.5 times the even share, rounded up, + 1",
            {primary: dict(counts) for primary, counts in standby_counts.items()},
        )


harness.run_script(check_promise)
