#pragma once

#include <map>

#include "core/ids.h"
#include "proto/log.pb.h"

namespace vmesh::node {

// The statuses that a channel's replicas reported. Each has every log of the channel.
using Replies = std::map<NodeId, pb::ReplicaStatus>;

// The most recent state of one log. It points into the replies.
struct LogView {
  const pb::LogStatus* latest = nullptr;  // The status with the most recent tail.
  const pb::LiveEdge* live_edge = nullptr;
  bool lease_live = false;
  std::uint64_t audience = 0;
};

// Without replies, the log is empty.
[[nodiscard]] LogView merge_statuses(const pb::ChannelConfig& config, const Replies& replies,
                                     LogNumber number);

}  // namespace vmesh::node
