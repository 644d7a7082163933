#pragma once

#include <cstdint>

#include "control/cluster_state.h"

namespace vmesh::events {

// Returns the controller that appends events, for `key` 0, or that delivers to the webhook with
// that serial. Two owners cost only a failed compare-and-swap, or a repeated delivery.
[[nodiscard]] NodeId select_owner(const control::ClusterState& state, std::uint64_t key);

}  // namespace vmesh::events
