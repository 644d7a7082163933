#pragma once

#include <cstdint>
#include <string_view>

#include "core/digest.h"

namespace vmesh::control {

// Rendezvous hashing: the live controller with the highest weight owns the cabinet or shard `key`.
[[nodiscard]] inline std::uint64_t get_owner_weight(std::string_view controller_id,
                                                    std::string_view key) {
  return compute_hash(key, compute_hash(controller_id));
}

}  // namespace vmesh::control
