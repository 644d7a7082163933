#pragma once

#include <algorithm>

#include "link/decaying_peak.h"
#include "runtime/queue_meter.h"

namespace vmesh::link {

// The recent peak of the time that messages waited between their arrival at a host and the protocol
// thread. It bridges the periods of a CPU quota, and forgets a single stall within seconds.
class ProcessingDelay {
 public:
  static constexpr Duration kMaxDelay = 3s;

  void record_wait(Duration wait, MonotonicTime now) {
    totals_.add_wait(wait);
    peak_.add_sample(std::min(wait, kMaxDelay), now);
  }

  [[nodiscard]] Duration get_delay(MonotonicTime now) const { return peak_.get_delay(now); }
  [[nodiscard]] bool exceeds(Duration limit, MonotonicTime now) const {
    return peak_.exceeds(limit, now);
  }
  [[nodiscard]] WaitTotals get_totals() const { return totals_; }

 private:
  static constexpr Duration kHalfLife = 500ms;

  WaitTotals totals_;
  DecayingPeak peak_{kHalfLife};
};

}  // namespace vmesh::link
