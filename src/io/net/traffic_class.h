#pragma once

namespace vmesh::net {

// Marks a socket's packets as AF42, and gives them the interactive priority in the host's queue.
// Peer, ingest and admin traffic is marked and viewer traffic is not, so that a burst of segment
// responses cannot delay heartbeats and appends on an uplink that honors either mark. Sockets
// accepted from `descriptor` inherit the DSCP. A failure is ignored, because the mark is a hint.
void mark_priority_traffic(int descriptor);

}  // namespace vmesh::net
