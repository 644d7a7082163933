#pragma once

#include "core/time.h"

namespace vmesh {

// Detects that the protocol thread lacks CPU time: messages keep waiting for it, for seconds. One
// stall of any length does not count, and neither do the periods of a sufficient CPU quota.
class SaturationDetector {
 public:
  // Call at each tick and for each peer message, with this process's
  // LinkEstimate::processing_delay.
  void add_sample(Duration processing_delay, MonotonicTime now);
  [[nodiscard]] bool is_saturated() const { return is_saturated_; }

 private:
  Throttle sample_throttle_;
  Duration previous_delay_{};  // Of the last sample.
  Duration latest_delay_{};    // Of the last call.
  Duration max_wait_{};        // The longest new wait since the last sample.
  int excess_count_ = 0;       // Of recent samples with a high delay over those with a low one.
  bool is_saturated_ = false;
};

}  // namespace vmesh
