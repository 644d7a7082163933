#pragma once

#include <string>

#include "proto/directory.pb.h"

namespace vmesh {

// With fewer zones, a zone's loss cannot spare a quorum, so placement uses cabinets alone.
inline constexpr std::size_t kMinZoneCount = 3;

// Returns the set of cabinets that can fail together with `node`.
[[nodiscard]] inline const std::string& get_zone(const pb::NodeInfo& node) {
  return node.zone().empty() ? node.cabinet() : node.zone();
}

// True if `node` may relay for other nodes, and be offered to viewers.
[[nodiscard]] inline bool is_available(const pb::NodeInfo& node) {
  return !node.suppressed() && !node.delivery_unavailable();
}

}  // namespace vmesh
