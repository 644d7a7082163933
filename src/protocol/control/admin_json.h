#pragma once

// The bodies of the controller's admin responses.

#include <string>

#include "control/channel_page.h"
#include "control/cluster_state.h"
#include "core/error.h"

namespace vmesh::control {

[[nodiscard]] std::string format_error(const Error& error);
// GET /v1/channels.
[[nodiscard]] std::string format_channel_list(const ClusterState& state,
                                              const PageRequest& request);
// GET /v1/cluster, without "etcd".
[[nodiscard]] std::string format_cluster(const ClusterState& state);
// Lists the primaries and channels whose reports reach this controller: those of its cabinets and
// its shards.
[[nodiscard]] std::string format_primaries(const ClusterState& state, const PageRequest& request,
                                           MonotonicTime now);

}  // namespace vmesh::control
