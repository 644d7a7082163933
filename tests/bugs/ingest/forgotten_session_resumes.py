#!/usr/bin/python3
"""K9, ING-6: resuming an ended session must give `session_closed`, also after 70 later sessions.

The client omits the optional `acknowledged_count`. The control has 10 later sessions.
"""

import itertools

from harness import END, NativeClient, run_reproduction, wait_until

FIELDS = {"codec": "synthetic", "fps": 30, "gop_frames": 60}


def reproduce(cluster, is_control):
    cluster.start(cabinet_count=3)
    key = cluster.create_channel("final", codec="synthetic")["stream_key"]
    node, session_ids = cluster.nodes[0], itertools.count(1)

    def publish_session():
        """Return the id of a new session of one frame if its END is echoed."""
        session_id = next(session_ids)
        client = NativeClient(node, "final", key, session_id=session_id, **FIELDS)
        if client.next_index is not None:
            client.send_frames([b"frame"])
            client.send_messages([(END, b"")])
            wait_until(lambda: client.is_end_echoed or client.is_closed, 15)
        return client.is_end_echoed and session_id

    ended_ids = [wait_until(publish_session, 60, "END") for _ in range(11 if is_control else 71)]
    client = NativeClient(node, "final", key, session_id=ended_ids[0], attempt=1, **FIELDS)
    got = f"READY index={client.next_index}, error={client.error}"
    return client.next_index is None, "session_closed", got


run_reproduction(reproduce)
