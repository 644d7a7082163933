#pragma once

#include <cstdint>

namespace vmesh::net {

// In descending priority, on an uplink that honors the DSCP or the socket priority. Viewer traffic
// is not marked.
enum class TrafficClass : std::uint8_t {
  kPriority,  // Leases, logs, ingest and admin requests: AF42, and the host's interactive priority.
  kRelay,     // Between delivery cores: AF31, and the priority of viewers in the host's queue.
};

// Sockets accepted from `descriptor` inherit the DSCP. A failure is ignored, because the mark is a
// hint.
void set_traffic_class(int descriptor, TrafficClass traffic_class);

}  // namespace vmesh::net
