#pragma once

// A node whose `cabinet` setting changed may share a cabinet with another replica of its channel.

#include <functional>
#include <string>

#include "runtime/context.h"

namespace vmesh {

// Returns the replica that was in the cabinet of `node` before it, or null. `find_node` returns
// null for an unknown id.
[[nodiscard]] const pb::NodeInfo* find_cabinet_conflict(
    const pb::Membership& membership, const pb::NodeInfo& node,
    const std::function<const pb::NodeInfo*(const NodeId&)>& find_node);

// Returns why this node's replica must be replaced, or an empty string.
[[nodiscard]] std::string describe_cabinet_conflict(const Context& context, ChannelId channel_id);

}  // namespace vmesh
