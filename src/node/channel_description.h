#pragma once

#include <map>
#include <string>

#include "core/ids.h"
#include "proto/log.pb.h"

namespace vmesh::node {

// Returns the JSON of `channel show`. `replies` has at least one status, each with every log.
[[nodiscard]] std::string format_channel_status(const pb::ChannelConfig& config,
                                                const std::map<NodeId, pb::ReplicaStatus>& replies);

}  // namespace vmesh::node
