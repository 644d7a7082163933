#pragma once

#include <nlohmann/json.hpp>

#include "node/log_view.h"

namespace vmesh::node {

// Returns the members "state" and "problems" of `channel show`. Requires at least one reply.
[[nodiscard]] nlohmann::ordered_json diagnose_channel(const pb::ChannelConfig& config,
                                                      const Replies& replies);

}  // namespace vmesh::node
