#include "delivery/overload/withdrawal_ladder.h"

#include <algorithm>
#include <utility>

namespace vmesh::delivery {
namespace {

// A rank counts as served until others have been requested for this long without it.
constexpr Duration kUseLifetime = 10s;
constexpr double kMaxRestoredUtilization = 0.85;
constexpr Duration kRestoreBackoff = 60s;
constexpr Duration kPrematureRestoreInterval = 15s;
constexpr double kFallenLoadRatio = 0.8;

}  // namespace

void WithdrawalLadder::register_channel(MonotonicTime now, int rank, std::size_t rendition_count) {
  Rank& entry = ranks_.at(rank);
  entry.use_time = last_use_time_ = now;
  entry.max_withdrawn_count =
      std::max(entry.max_withdrawn_count, std::max<std::size_t>(rendition_count, 1) - 1);
  for (int higher = rank + 1; higher < kPriorityCount; ++higher) {
    if (get_count(higher) > 0) entry.withdrawn_count = entry.max_withdrawn_count;
  }
}

bool WithdrawalLadder::withdraw_next(MonotonicTime now) {
  for (int rank = 0; rank < kPriorityCount; ++rank) {
    if (is_exhausted(rank)) continue;
    if (serves_above(rank)) return withdraw_below(now, rank + 1);
    withdraw_below(now, rank);
    record_withdrawal(now);
    ++ranks_.at(rank).withdrawn_count;
    return true;
  }
  return false;
}

bool WithdrawalLadder::withdraw_below(MonotonicTime now, int rank) {
  bool has_changed = false;
  for (int lower = 0; lower < rank; ++lower) {
    Rank& entry = ranks_.at(lower);
    has_changed |=
        std::exchange(entry.withdrawn_count, entry.max_withdrawn_count) < entry.max_withdrawn_count;
  }
  if (has_changed) record_withdrawal(now);
  return has_changed;
}

// Only a trial shows how many viewers prefer a withdrawn rendition. One that has failed is repeated
// only after a backoff, or at a lower load.
bool WithdrawalLadder::restore_renditions(MonotonicTime now, double utilization, Shares shares,
                                          bool may_probe) {
  for (int rank = kPriorityCount - 1; rank >= 0; --rank) {
    double rank_utilization = shares.at(rank) * utilization;
    for (std::size_t& count = ranks_.at(rank).withdrawn_count; count > 0; may_probe = false) {
      const bool has_failed = rank == failed_restoration_.rank &&
                              count == failed_restoration_.withdrawn_count &&
                              now - failed_restoration_.time < kRestoreBackoff &&
                              utilization >= kFallenLoadRatio * failed_restoration_.utilization;
      if (has_failed || (!may_probe && utilization + rank_utilization >= kMaxRestoredUtilization)) {
        return change_time_ == now;
      }
      restoration_ = {change_time_ = now, rank, count--, utilization};
      utilization += std::exchange(rank_utilization, 2 * rank_utilization);
    }
  }
  return change_time_ == now;
}

std::size_t WithdrawalLadder::get_max_count() const {
  return std::ranges::max(ranks_, {}, &Rank::withdrawn_count).withdrawn_count;
}

bool WithdrawalLadder::is_exhausted(int max_rank) const {
  for (int rank = 0; rank <= max_rank; ++rank) {
    if (is_served(rank) && get_count(rank) < ranks_.at(rank).max_withdrawn_count) return false;
  }
  return true;
}

bool WithdrawalLadder::serves_above(int rank) const {
  while (++rank < kPriorityCount) {
    if (is_served(rank)) return true;
  }
  return false;
}

bool WithdrawalLadder::is_served(int rank) const {
  return last_use_time_ - ranks_.at(rank).use_time < kUseLifetime;
}

void WithdrawalLadder::record_withdrawal(MonotonicTime now) {
  if (restoration_.time == change_time_ && now - change_time_ < kPrematureRestoreInterval) {
    failed_restoration_ = restoration_;
  }
  change_time_ = now;
}

}  // namespace vmesh::delivery
