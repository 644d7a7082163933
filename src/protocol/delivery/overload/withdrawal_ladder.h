#pragma once

#include <array>
#include <cstddef>

#include "core/channel_settings.h"
#include "core/time.h"

namespace vmesh::delivery {

// How many top renditions a node withdraws from the channels of each priority. A rank is that of
// get_priority_rank.
//
// Invariant: a rank loses a rendition only once every lower rank has only its lowest left.
class WithdrawalLadder {
 public:
  // Of the load, by rank.
  using Shares = std::array<double, kPriorityCount>;

  // Records that the node serves a channel of `rank` with `rendition_count` renditions.
  void register_channel(MonotonicTime now, int rank, std::size_t rendition_count);

  // Each returns true if a count has changed.
  // Withdraws one rendition of the lowest rank that has any left, or all if a higher rank is
  // served.
  bool withdraw_next(MonotonicTime now);
  // Leaves every rank below `rank` only its lowest rendition.
  bool withdraw_below(MonotonicTime now, int rank);
  // Restores, highest rank first, the renditions that fit above `utilization` if each doubles its
  // rank's load. With `may_probe`, the first one need not fit.
  bool restore_renditions(MonotonicTime now, double utilization, Shares shares, bool may_probe);

  [[nodiscard]] std::size_t get_count(int rank) const { return ranks_.at(rank).withdrawn_count; }
  [[nodiscard]] std::size_t get_max_count() const;
  // True if no rank up to `max_rank` has a rendition left to withdraw.
  [[nodiscard]] bool is_exhausted(int max_rank) const;
  [[nodiscard]] bool serves_above(int rank) const;
  [[nodiscard]] MonotonicTime get_change_time() const { return change_time_; }

 private:
  struct Rank {
    std::size_t withdrawn_count = 0;
    std::size_t max_withdrawn_count = 0;
    MonotonicTime use_time = kDistantPast;
  };
  struct Restoration {
    MonotonicTime time = kDistantPast;
    int rank = 0;
    std::size_t withdrawn_count = 0;  // Before it, like the utilization.
    double utilization = 0;
  };

  [[nodiscard]] bool is_served(int rank) const;
  void record_withdrawal(MonotonicTime now);

  std::array<Rank, kPriorityCount> ranks_;
  MonotonicTime last_use_time_ = kDistantPast;  // Of any rank.
  MonotonicTime change_time_ = kDistantPast;
  Restoration restoration_;         // The last one.
  Restoration failed_restoration_;  // The last that a withdrawal soon followed.
};

}  // namespace vmesh::delivery
