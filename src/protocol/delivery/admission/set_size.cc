#include "delivery/admission/set_size.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr Duration kSizeLifetime = 300s;
constexpr Duration kFullLifetime = 3s;
constexpr double kGrowthFactor = 1.25;
// Until then, members that have few viewers are new ones, or have lost them to a failure.
constexpr Duration kShrinkDelay = 10s;
constexpr double kShrinkFillRatio = 0.5;
constexpr double kIdleFillRatio = 0.1;
// Of join_count_: 5 joins a second at each entry node. At that rate the set would soon have every
// node, and a viewer that stays at its entry node needs no second connection.
constexpr double kRaidCountPerNode = 2.5;
constexpr double kMinRaidCount = 16;

}  // namespace

std::size_t SetSize::get_size(const DeliverySet& set) const {
  return std::clamp(static_cast<std::size_t>(size_), set.get_min_size(), set.get_max_size());
}

bool SetSize::has_expired(MonotonicTime now) const { return now - use_time_ >= kSizeLifetime; }

bool SetSize::is_full(const NodeId& node_id, MonotonicTime now) const {
  const auto entry = full_times_.find(node_id);
  return entry != full_times_.end() && now - entry->second < kFullLifetime;
}

void SetSize::record_join(const DeliverySet& set, std::size_t cabinet_node_count,
                          MonotonicTime now) {
  use_time_ = now;
  join_count_.add_event(now);
  if (join_count_.get_count(now) >=
      std::max(kMinRaidCount, kRaidCountPerNode * static_cast<double>(cabinet_node_count))) {
    size_ = static_cast<double>(set.get_max_size());
    delay_shrinking(now + kShrinkDelay);
  }
}

void SetSize::record_rejoin(MonotonicTime now) {
  use_time_ = now;
  delay_shrinking(now + kShrinkDelay);
}

void SetSize::record_full_member(const DeliverySet& set, const NodeId& node_id,
                                 const Position& position, MonotonicTime now) {
  use_time_ = now;
  std::erase_if(full_times_, [&](const auto& entry) { return !is_full(entry.first, now); });
  full_times_[node_id] = now;
  // While the audience grows, the older members are always full.
  if (position.index < get_newest_index(position.member_count)) return;
  const auto cabinet_count = static_cast<double>(set.get_cabinet_count());
  const auto size = static_cast<double>(position.set_size);
  // Concurrent replies at one size count once. Past the first relays, every cabinet adds a node.
  size_ = std::max(size_, size < cabinet_count
                              ? std::min(cabinet_count, std::max(size + 1, size * kGrowthFactor))
                              : std::max(size + cabinet_count, size * kGrowthFactor));
  delay_shrinking(now + kShrinkDelay);
}

void SetSize::record_fill_ratio(const DeliverySet& set, double fill_ratio, const Position& position,
                                MonotonicTime now) {
  use_time_ = now;
  const bool is_older_member = 2 * position.index < position.member_count;
  // Beside such a member, an empty one has probably restarted, or is on a slow host.
  if (!is_older_member && fill_ratio >= kShrinkFillRatio) delay_shrinking(now + kShrinkDelay);
  if (now < min_shrink_time_) return;
  const auto size = static_cast<double>(std::min(position.set_size, set.get_max_size()));
  if (is_older_member) {
    // The older half has had the time to fill.
    if (fill_ratio < kShrinkFillRatio)
      size_ = std::min(size_, size * (1 - kShrinkFillRatio + fill_ratio));
  } else if (fill_ratio < kIdleFillRatio && position.index < position.member_count) {
    // The set ends before this member. If it was needed, the next join adds it again.
    size_ = std::min(size_, size * static_cast<double>(position.index) /
                                static_cast<double>(position.member_count));
  }
}

std::size_t SetSize::get_newest_index(std::size_t member_count) {
  return member_count - std::min(member_count, std::max<std::size_t>(1, member_count / 5));
}

}  // namespace vmesh::delivery
