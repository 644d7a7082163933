#pragma once

// The parts of a channel's JSON that nodes and controllers share.

#include <nlohmann/json.hpp>

#include "proto/directory.pb.h"

namespace vmesh::control {

// Returns the name, the fields of a creation, and "etag". "ladder" and "low_latency" are those of
// the next broadcast, and "pending" lists the ones that are not yet in effect.
[[nodiscard]] nlohmann::json describe_settings(const pb::ChannelConfig& config);

[[nodiscard]] nlohmann::json describe_input(const pb::InputStatus& input);

}  // namespace vmesh::control
