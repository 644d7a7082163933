#pragma once

// What the state machines of a node count for its metrics. Every label has a fixed set of values.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace vmesh {

inline constexpr std::array kDelayBoundsSeconds = {0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 4.0};

struct DelayHistogram {
  // Not cumulative. The last bucket has no upper bound.
  std::array<std::uint64_t, kDelayBoundsSeconds.size() + 1> counts{};
  double sum_seconds = 0;

  void add_sample(double seconds) {
    ++counts[std::ranges::lower_bound(kDelayBoundsSeconds, seconds) - kDelayBoundsSeconds.begin()];
    sum_seconds += seconds;
  }
};

// The last value stands for every cause that is not listed.
inline constexpr std::array<std::string_view, 9> kTakeoverCauses = {
    "first_lease", "lease_expired", "no_progress",   "cpu_overload", "drain",
    "rebalance",   "preempted",     "degraded_link", "other"};

struct Statistics {
  // From the commit of a segment's last frame to that of the segment, at a replica.
  DelayHistogram segment_delay;
  std::array<std::uint64_t, kTakeoverCauses.size()> takeover_counts{};  // Of renditions.

  void count_takeover(std::string_view cause) {
    ++takeover_counts[std::find(kTakeoverCauses.begin(), kTakeoverCauses.end() - 1, cause) -
                      kTakeoverCauses.begin()];
  }
};

}  // namespace vmesh
