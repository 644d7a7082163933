#pragma once

#include <algorithm>
#include <cmath>

#include "core/time.h"
#include "runtime/queue_meter.h"

namespace vmesh::link {

// The recent peak of the time that messages waited between their arrival at a host and the protocol
// thread. It bridges the periods of a CPU quota, and forgets a single stall within seconds.
class ProcessingDelay {
 public:
  static constexpr Duration kMaxDelay = 3s;

  void record_wait(Duration wait, MonotonicTime now) {
    totals_.add_wait(wait);
    if (wait <= get_delay(now)) return;
    peak_ = std::min(wait, kMaxDelay);
    peak_time_ = now;
  }

  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    const double age = to_seconds(std::max(now, peak_time_) - peak_time_);
    return from_seconds(to_seconds(peak_) * std::exp2(-age / to_seconds(kHalfLife)));
  }

  [[nodiscard]] bool exceeds(Duration limit, MonotonicTime now) const {
    return peak_ > limit && get_delay(now) > limit;
  }

  [[nodiscard]] WaitTotals get_totals() const { return totals_; }

 private:
  static constexpr Duration kHalfLife = 500ms;

  WaitTotals totals_;
  Duration peak_{};
  MonotonicTime peak_time_ = kDistantPast;
};

}  // namespace vmesh::link
