#pragma once

// What the state machines of a node count for its metrics. Every label has a fixed set of values.

#include <algorithm>
#include <array>
#include <cstdint>

#include "proto/log.pb.h"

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
inline constexpr std::array kTakeoverCauses = {
    pb::CAUSE_FIRST_LEASE,  pb::CAUSE_LEASE_EXPIRED, pb::CAUSE_NO_PROGRESS,
    pb::CAUSE_CPU_OVERLOAD, pb::CAUSE_DRAIN,         pb::CAUSE_REBALANCE,
    pb::CAUSE_PREEMPTED,    pb::CAUSE_DEGRADED_LINK, pb::CAUSE_RELEASED};

// What became of an SCTE-35 section or an ID3 tag of an input.
enum class SignalResult : std::uint8_t {
  kAccepted,
  kMalformed,
  kOverLimit,
  kOutOfRange,
  kProtocolLevel
};
inline constexpr std::array kSignalResultNames = {"accepted", "malformed", "over_limit",
                                                  "out_of_range", "protocol_level"};

[[nodiscard]] inline const char* get_signal_result_name(SignalResult result) {
  return kSignalResultNames.at(static_cast<std::size_t>(result));
}

struct Statistics {
  // From the arrival of a segment's last frame to the commit of the segment, at a replica.
  DelayHistogram segment_delay;
  DelayHistogram takeover_duration;  // Of renditions. See Grant::takeover_duration.
  std::array<std::uint64_t, kTakeoverCauses.size()> takeover_counts{};  // Of renditions.
  std::array<std::uint64_t, kSignalResultNames.size()> signal_counts{};

  void count_signals(SignalResult result, std::uint64_t count) {
    signal_counts.at(static_cast<std::size_t>(result)) += count;
  }
  void count_takeover(pb::Cause cause) {
    ++takeover_counts[std::find(kTakeoverCauses.begin(), kTakeoverCauses.end() - 1, cause) -
                      kTakeoverCauses.begin()];
  }
};

}  // namespace vmesh
