#pragma once

#include <array>

#include "runtime/queue_meter.h"

namespace vmesh::delivery {

// Measures the wait that a queue has at the peak of every segment's burst. Viewers time out by it,
// even if the queue drains between two bursts. A single stall does not count.
class BurstMeter {
 public:
  // Call for each resource sample.
  void add_sample(MonotonicTime now, WaitTotals totals);
  [[nodiscard]] Duration get_delay() const;

 private:
  WaitTotals totals_;
  MonotonicTime period_time_ = kDistantPast;
  std::array<Duration, 3> peaks_{};  // Of the last segment durations, the incomplete one first.
};

}  // namespace vmesh::delivery
