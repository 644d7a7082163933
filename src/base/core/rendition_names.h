#pragma once

// The names of renditions in URLs. Like segment numbers, their suffixes have a separate range in
// each generation of a channel, so re-creation and recovery reuse no playlist URL.

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "core/ids.h"
#include "proto/directory.pb.h"

namespace vmesh {

// No live edge reaches this generation.
inline constexpr std::uint32_t kUnknownGeneration = std::numeric_limits<std::uint32_t>::max();

struct RenditionName {
  LogNumber number = kSourceLog;
  std::uint32_t generation = kUnknownGeneration;  // As in LiveEdge.generation.
  bool is_obsolete = false;  // The suffix belongs to an earlier generation of the channel.
};

// Returns what config.generation() adds to each suffix.
[[nodiscard]] std::uint64_t get_name_offset(const pb::ChannelConfig& config);

[[nodiscard]] std::string format_rendition_name(const pb::ChannelConfig& config, LogNumber number,
                                                std::uint32_t generation);

// True if the suffix of `name` belongs to a generation of the channel after that of `config`.
[[nodiscard]] bool has_later_generation(const pb::ChannelConfig& config, std::string_view name);

// The inverse of format_rendition_name. Any other `name` has kUnknownGeneration.
[[nodiscard]] RenditionName parse_rendition_name(const pb::ChannelConfig& config,
                                                 std::string_view name);

}  // namespace vmesh
