#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace vmesh {

using NodeId = std::string;  // Also identifies a controller.
using ChannelId = std::uint64_t;
using Epoch = std::uint64_t;
using LogIndex = std::uint64_t;
using Sequence = std::uint64_t;  // Segment number.
using RequestId = std::uint64_t;
using ConnectionId = std::uint64_t;
using EncoderId = std::uint64_t;

// Log 0 of a channel holds its frames. Log r + 1 holds ChannelConfig.renditions[r].
using LogNumber = std::uint32_t;
inline constexpr LogNumber kFrameLog = 0;
inline constexpr LogNumber kSourceLog = 1;

struct LogId {
  ChannelId channel_id = 0;
  LogNumber number = 0;
  auto operator<=>(const LogId&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct SegmentKey {
  LogId log_id;
  Sequence sequence = 0;
  auto operator<=>(const SegmentKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace vmesh
