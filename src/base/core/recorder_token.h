#pragma once

// The credential with which a recorder reads one channel from any node, without a controller.

#include <string>
#include <string_view>

#include "proto/directory.pb.h"

namespace vmesh {

// It changes with the stream key, and with each creation of the channel.
[[nodiscard]] std::string create_recorder_token(const pb::ChannelConfig& config);

// False unless the channel has `record` set.
[[nodiscard]] bool is_recorder_token(const pb::ChannelConfig& config, std::string_view token);

}  // namespace vmesh
