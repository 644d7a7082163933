#pragma once

#include <string>

#include "node/log_view.h"

namespace vmesh::node {

// Returns the JSON of `channel show`. Requires at least one reply.
[[nodiscard]] std::string format_channel_status(const pb::ChannelConfig& config,
                                                const Replies& replies, bool controller_answers);

}  // namespace vmesh::node
