#pragma once

// Reed-Solomon parity for one block of a message, computed by ISA-L. See journal/link-parity.md.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "link/packet.h"

namespace vmesh::link {

struct ParityShard {
  std::size_t index = 0;  // At least the block's data_count.
  std::string bytes;
};

// Returns how many extra shards let `shard_count` shards arrive without a retransmission in 99.8%
// of cases, if each is lost independently with `loss_ratio`.
[[nodiscard]] std::size_t count_parity_shards(std::size_t shard_count, double loss_ratio);

// `bytes` are those of `block` alone.
[[nodiscard]] std::string compute_parity_shard(std::string_view bytes, const BlockLayout& block,
                                               std::size_t shard_index);

// Fills in the data shards whose bits in `received_mask` are clear. Requires that their bytes in
// `message` are zero, and that `parity` has one distinct shard for each.
void restore_data_shards(std::string& message, const BlockLayout& block,
                         std::uint64_t received_mask, std::span<ParityShard> parity);

}  // namespace vmesh::link
