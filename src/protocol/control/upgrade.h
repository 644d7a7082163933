#pragma once

// The cluster's protocol level. A feature that an earlier program would misread is used only from
// its level on, so every process can be rolled back until an operator raises it.

#include <optional>

#include "core/error.h"
#include "proto/directory.pb.h"

namespace vmesh::control {

class ClusterState;

// The level of a cluster whose store has none, and of a process that states none.
inline constexpr std::uint32_t kFirstProtocolLevel = 1;

[[nodiscard]] bool supports_protocol_level(const pb::NodeInfo& process, std::uint32_t level);
// Throws Error "unsupported_protocol_level" if `process` must not run in a cluster at `level`.
void check_protocol_level(const pb::NodeInfo& process, std::uint32_t level);

// Returns the highest level of any process that has not been removed.
[[nodiscard]] std::uint32_t get_highest_protocol_level(const ClusterState& state);
// Returns an error that names the processes without `level`, including those that are down.
[[nodiscard]] std::optional<Error> find_upgrade_error(const ClusterState& state,
                                                      std::uint32_t level);
// Starts to raise the store's level to the highest one, or returns find_upgrade_error's error.
[[nodiscard]] std::optional<Error> finalize_upgrade(ClusterState& state);
// Starts to raise the store's level to one that it has lost, if this controller and every node
// support that. No upload renews the other controllers' records, so they may precede the upgrade.
void restore_protocol_level(ClusterState& state, std::uint32_t level);

}  // namespace vmesh::control
