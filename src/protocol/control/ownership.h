#pragma once

#include <cstdint>
#include <string_view>

#include "core/digest.h"
#include "core/ids.h"

namespace vmesh::control {

inline constexpr std::size_t kShardCount = 256;

[[nodiscard]] inline std::size_t get_shard(ChannelId channel_id) {
  return (channel_id >> 1U) % kShardCount;  // Bit 0 of an id is always set.
}

// Rendezvous hashing: the live controller with the highest weight owns the cabinet or shard `key`.
[[nodiscard]] inline std::uint64_t get_owner_weight(std::string_view controller_id,
                                                    std::string_view key) {
  return compute_hash(key, compute_hash(controller_id));
}

}  // namespace vmesh::control
