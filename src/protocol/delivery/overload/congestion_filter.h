#pragma once

#include "core/time.h"

namespace vmesh::delivery {

// Separates the part of the network's delay that viewers may have caused from a longer route or
// jitter, which no shedding would end. The latter begins while the audience is steady, or outlasts
// much of it.
class CongestionFilter {
 public:
  // `delay` is LinkEstimate::congestion_delay. Returns the part that counts as load. `loss_ratio`
  // is what all links lose.
  [[nodiscard]] Duration filter_delay(MonotonicTime now, Duration delay, double viewer_count,
                                      double loss_ratio);

 private:
  MonotonicTime time_ = kDistantPast;
  MonotonicTime load_time_ = kDistantPast;  // When a delay last counted as load.
  Duration external_delay_{};
  double mean_viewer_count_ = 0;
  double peak_viewer_count_ = 0;  // Since the load began.
};

}  // namespace vmesh::delivery
