#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/directory.pb.h"

namespace vmesh {

inline constexpr int kPriorityCount = 3;

// Returns 0 for low, 1 for normal and 2 for high. A lower rank is shed first.
[[nodiscard]] constexpr int get_priority_rank(pb::Priority priority) {
  if (priority == pb::PRIORITY_LOW) return 0;
  return priority == pb::PRIORITY_HIGH ? 2 : 1;
}

// The audience from which an on-demand channel is transcoded. At least 1.
[[nodiscard]] inline std::uint32_t get_transcode_min_viewers(const pb::ChannelConfig& config) {
  return std::max(config.transcode_min_viewers(), 1U);
}

// The audience for which an idle rendition of the channel starts.
[[nodiscard]] inline std::uint32_t get_start_audience(const pb::ChannelConfig& config) {
  return config.transcoding() == pb::TRANSCODING_ON_DEMAND ? get_transcode_min_viewers(config) : 1;
}

}  // namespace vmesh
