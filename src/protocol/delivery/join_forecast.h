#pragma once

#include <cstdint>

#include "core/time.h"

namespace vmesh::delivery {

// Predicts the utilization that admitted joins will add, until the measurements show it. A join
// counts only with the share of recent joins that went on to request a segment, so joins that fetch
// nothing soon reserve nothing.
class JoinForecast {
 public:
  void advance_time(MonotonicTime now);
  // `utilization` is what the viewer adds if it starts playing.
  void add_join(double utilization);
  // `start_total` counts the connections that have requested a segment.
  void record_starts(std::uint64_t start_total);
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  std::uint64_t start_total_ = 0;
  MonotonicTime time_ = kDistantPast;
  // These decay exponentially. A join is due once its viewer has had the time to start.
  double utilization_ = 0;
  double new_join_count_ = 0;
  double due_join_count_ = 0;
  double start_count_ = 0;
};

}  // namespace vmesh::delivery
