#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.h"

namespace vmesh::delivery {

// Gives each refused join the next free time, so that retries take a fixed share of the node,
// however many viewers wait.
class RetrySchedule {
 public:
  // Of the CPU time of the viewer threads.
  static constexpr double kCpuShare = 0.1;

  // Adds `count` retries at a node that has `cores` and `uplink_bps`, and takes at most `max_rate`
  // of them a second.
  void add_retries(MonotonicTime now, std::uint32_t count, bool is_secure, double cores,
                   double uplink_bps, double max_rate);
  // Until the last of them.
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return std::max(next_time_, now) - now;
  }

 private:
  MonotonicTime next_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
