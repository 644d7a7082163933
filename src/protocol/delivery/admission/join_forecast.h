#pragma once

#include <cstdint>

#include "core/time.h"

namespace vmesh::delivery {

// Predicts the egress that admitted joins will add, until the measurements show it. A join
// counts only with the share of recent joins that went on to request a segment, so joins that fetch
// nothing soon reserve nothing.
class JoinForecast {
 public:
  void advance_time(MonotonicTime now);
  // `bitrate_bps` is what the viewer adds if it starts playing.
  void add_join(double bitrate_bps);
  // `start_total` counts the connections that have requested a segment.
  void record_starts(std::uint64_t start_total);
  [[nodiscard]] double get_egress_bps() const { return egress_bps_; }

 private:
  std::uint64_t start_total_ = 0;
  MonotonicTime time_ = kDistantPast;
  // These decay exponentially. A join is due once its viewer has had the time to start.
  double egress_bps_ = 0;
  double new_join_count_ = 0;
  double due_join_count_ = 0;
  double start_count_ = 0;
};

}  // namespace vmesh::delivery
