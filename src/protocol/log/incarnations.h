#pragma once

#include <cstdint>

#include "core/ids.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Returns 0 if `incarnations` does not list `node_id`.
[[nodiscard]] inline std::uint64_t get_incarnation(const pb::Incarnations& incarnations,
                                                   const NodeId& node_id) {
  const auto entry = incarnations.by_node().find(node_id);
  return entry == incarnations.by_node().end() ? 0 : entry->second;
}

// Raises each entry of `target` to that of `source`.
inline void merge_incarnations(pb::Incarnations& target, const pb::Incarnations& source) {
  for (const auto& [node_id, incarnation] : source.by_node()) {
    if (incarnation > get_incarnation(target, node_id)) {
      (*target.mutable_by_node())[node_id] = incarnation;
    }
  }
}

}  // namespace vmesh::log
