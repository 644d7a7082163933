#include "link/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

namespace vmesh::link {
namespace {

// About ten blocks in series precede a segment's delivery, and one may delay all its renditions.
constexpr double kMaxFailureRatio = 0.0002;
constexpr std::size_t kTableSize = 32;  // ISA-L's expansion of one coefficient.

using Coefficients = std::array<unsigned char, kMaxDataShardCount>;
using ShardPointers = std::array<unsigned char*, kMaxDataShardCount>;

// ISA-L declares its inputs without const.
unsigned char* to_bytes(const char* data) {
  return reinterpret_cast<unsigned char*>(const_cast<char*>(data));
}

// An element of a Cauchy matrix, whose every square submatrix is invertible.
unsigned char get_coefficient(std::size_t parity_index, std::size_t data_index) {
  return gf_inv(static_cast<unsigned char>(parity_index ^ data_index));
}

std::string combine_shards(unsigned char* coefficients, ShardPointers& shards, std::size_t count,
                           std::size_t shard_size) {
  std::array<unsigned char, kMaxDataShardCount * kTableSize> tables{};
  ec_init_tables(static_cast<int>(count), 1, coefficients, tables.data());
  std::string result(shard_size, '\0');
  unsigned char* output = to_bytes(result.data());
  ec_encode_data(static_cast<int>(shard_size), static_cast<int>(count), 1, tables.data(),
                 shards.data(), &output);
  return result;
}

}  // namespace

std::size_t count_parity_shards(std::size_t shard_count, double loss_ratio) {
  if (loss_ratio <= 0) return 0;
  // The negative binomial distribution of the losses before shard_count arrivals.
  double probability = std::pow(1 - loss_ratio, static_cast<double>(shard_count));
  double success_ratio = probability;
  std::size_t parity_count = 0;
  while (success_ratio < 1 - kMaxFailureRatio && parity_count < 1 + shard_count / 4) {
    probability *= loss_ratio * static_cast<double>(shard_count + parity_count) /
                   static_cast<double>(parity_count + 1);
    success_ratio += probability;
    ++parity_count;
  }
  return parity_count;
}

std::string compute_parity_shard(std::string_view bytes, const BlockLayout& block,
                                 std::size_t shard_index) {
  Coefficients coefficients{};
  ShardPointers shards{};
  for (std::size_t index = 0; index < block.data_count; ++index) {
    coefficients[index] = get_coefficient(shard_index, index);
    shards[index] = to_bytes(bytes.data() + index * block.shard_size);
  }
  const std::size_t last_index = block.data_count - 1;
  std::array<unsigned char, kWideShardSize> padded_shard{};
  std::copy_n(shards[last_index], block.get_shard_size(last_index), padded_shard.begin());
  shards[last_index] = padded_shard.data();
  return combine_shards(coefficients.data(), shards, block.data_count, block.shard_size);
}

void restore_data_shards(std::string& message, const BlockLayout& block,
                         std::uint64_t received_mask, std::span<ParityShard> parity) {
  std::vector<std::size_t> missing_indexes;
  for (std::size_t index = 0; index < block.data_count; ++index) {
    if ((received_mask >> index & 1U) == 0) missing_indexes.push_back(index);
  }
  // Subtracting the received data leaves a square system in the missing shards.
  const std::size_t count = missing_indexes.size();
  const std::string_view bytes = std::string_view(message).substr(block.offset, block.size);
  std::vector<unsigned char> matrix;
  ShardPointers remainders{};
  for (std::size_t row = 0; row < count; ++row) {
    ParityShard& shard = parity[row];
    std::ranges::transform(shard.bytes, compute_parity_shard(bytes, block, shard.index),
                           shard.bytes.begin(), std::bit_xor<char>());
    remainders[row] = to_bytes(shard.bytes.data());
    for (const std::size_t index : missing_indexes) {
      matrix.push_back(get_coefficient(shard.index, index));
    }
  }
  std::vector<unsigned char> inverse(matrix.size());
  gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count));
  for (std::size_t row = 0; row < count; ++row) {
    const std::size_t index = missing_indexes[row];
    combine_shards(&inverse[row * count], remainders, count, block.shard_size)
        .copy(message.data() + block.offset + index * block.shard_size,
              block.get_shard_size(index));
  }
}

}  // namespace vmesh::link
