#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/time.h"

namespace vmesh {

// Sums over all items that have left a queue.
struct WaitTotals {
  Duration time{};
  std::uint64_t count = 0;

  void add_wait(Duration wait) {
    time += wait;
    ++count;
  }
};

// Measures the standing delay of a queue: the mean wait that it had in nearly every interval of the
// last segment duration. Viewers fetch in one burst per segment, and a CPU quota or a stall stops a
// thread for a while. Neither leaves a standing delay unless the queue fails to drain in between.
class QueueMeter {
 public:
  // May be called at any rate.
  void add_sample(MonotonicTime now, WaitTotals totals);
  [[nodiscard]] Duration get_delay() const { return delay_; }

 private:
  std::array<Duration, 8> mean_waits_{};  // Of the last intervals.
  std::size_t interval_count_ = 0;
  MonotonicTime time_ = kDistantPast;  // The end of the last interval.
  WaitTotals totals_;                  // At that time.
  Duration delay_{};
};

}  // namespace vmesh
