#pragma once

#include <string>

#include "core/time.h"
#include "node/log_view.h"

namespace vmesh::node {

inline constexpr Duration kStatusResendInterval = 100ms;
inline constexpr Duration kStatusQuorumTimeout = 900ms;

// True if a query that began `age` ago need not wait for further replicas.
[[nodiscard]] bool has_enough_replies(const pb::ChannelConfig& config, const Replies& replies,
                                      Duration age);

// Returns the body of GET /v1/channels/NAME. Without `replies`, the channel is stalled.
[[nodiscard]] std::string format_channel_status(const pb::ChannelConfig& config,
                                                const Replies& replies, bool controller_answers);

}  // namespace vmesh::node
