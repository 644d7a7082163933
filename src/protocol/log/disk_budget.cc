#include "log/disk_budget.h"

#include <algorithm>

namespace vmesh::log {
namespace {

constexpr std::int64_t kLiveHorizonSeconds = 20;
// A channel may go on air at any time, so each demands at least this part of an equal share.
constexpr std::int64_t kMinShareDivisor = 4;

}  // namespace

std::int64_t DiskUsage::get_short_term_bytes() const {
  return std::min(demand_bytes, used_bytes + bytes_per_second * kLiveHorizonSeconds);
}

std::int64_t DiskShare::charge_frame(const pb::Record& record) {
  const std::int64_t frame_bytes = std::ssize(record.frame().payload());
  const std::int64_t ladder_bytes =
      ladder_bytes_per_second / std::max(record.state().frames().fps(), 1U);
  const std::int64_t byte_count = frame_bytes + kOutputCopyCount * (frame_bytes + ladder_bytes);
  remaining_bytes -= byte_count;
  return byte_count;
}

void DiskBudget::handle_sample(std::uint64_t free_bytes, std::span<const DiskUsage> usages) {
  free_bytes_ = std::min<std::uint64_t>(free_bytes, kUnlimitedBytes);
  capacity_bytes_ =
      static_cast<std::int64_t>(free_bytes_) -
      static_cast<std::int64_t>(settings_.disk_reserve_bytes + settings_.wal_file_bytes);
  for (const DiskUsage& usage : usages) capacity_bytes_ += usage.stored_bytes;
}

std::int64_t DiskBudget::compute_remaining_bytes(std::span<const DiskUsage> usages,
                                                 const DiskUsage& usage,
                                                 std::int64_t unused_bytes) const {
  // What remains after each other replica has reached its demand, or `level_bytes`.
  const std::int64_t min_demand_bytes = capacity_bytes_ / std::ssize(usages) / kMinShareDivisor;
  const auto get_remainder = [&](std::int64_t level_bytes) {
    // A share that is not exhausted admits one more frame.
    std::int64_t byte_count = unused_bytes - usage.max_frame_bytes;
    for (const DiskUsage& other : usages) {
      if (&other == &usage) continue;
      const std::int64_t demand_bytes =
          std::max(other.demand_bytes, other.is_archive ? 0 : min_demand_bytes);
      const std::int64_t size = std::max(std::min(demand_bytes, level_bytes),
                                         other.is_window_full ? other.demand_bytes : 0);
      byte_count -= std::max<std::int64_t>(size - other.used_bytes, 0);
    }
    return byte_count;
  };
  std::int64_t remainder = get_remainder(usage.used_bytes);
  if (remainder > 0) {
    // The level rises as this replica grows. Both terms are lower bounds of what it can add.
    remainder =
        std::max(remainder / std::ssize(usages), get_remainder(usage.used_bytes + remainder));
  }
  if (!usage.is_window_full) return remainder;
  // Another replica overshoots its share if its frames grow, and space is freed one log file at a
  // time. This one continues at its own rate, in that file's allowance and in half of the reserve.
  const auto margin_bytes =
      static_cast<std::int64_t>(settings_.wal_file_bytes + settings_.disk_reserve_bytes / 2);
  return std::max(remainder, std::min(unused_bytes + margin_bytes,
                                      (1 + kOutputCopyCount) * usage.bytes_per_second));
}

std::vector<DiskShare> DiskBudget::assign_shares(std::span<const DiskUsage> usages) {
  std::int64_t unused_bytes = capacity_bytes_;
  for (const DiskUsage& usage : usages) unused_bytes -= usage.used_bytes;
  offer_.set_spare_bytes(unused_bytes);
  offer_.set_unreserved_bytes(unused_bytes);

  std::vector<DiskShare> shares;
  shares.reserve(usages.size());
  for (const DiskUsage& usage : usages) {
    const DiskShare& share = shares.emplace_back(
        DiskShare{.remaining_bytes = compute_remaining_bytes(usages, usage, unused_bytes),
                  .ladder_bytes_per_second = usage.ladder_bytes_per_second,
                  .is_disk_full = is_full()});

    offer_.set_unreserved_bytes(offer_.unreserved_bytes() + usage.used_bytes - usage.demand_bytes);
    if (share.is_exhausted()) continue;
    offer_.set_spare_bytes(offer_.spare_bytes() + usage.used_bytes - usage.get_short_term_bytes());
  }
  for (DiskShare& share : shares) {
    share.allows_backfill = !share.is_exhausted() && offer_.spare_bytes() > 0;
  }
  return shares;
}

}  // namespace vmesh::log
