#pragma once

#include <cmath>

#include "core/time.h"

namespace vmesh::delivery {

// A count of events that decays exponentially. At a steady rate it is that rate times the time
// constant.
class DecayingCount {
 public:
  explicit DecayingCount(Duration time_constant) : time_constant_s_(to_seconds(time_constant)) {}

  void add_event(MonotonicTime now, double weight = 1) {
    count_ = get_count(now) + weight;
    update_time_ = now;
  }
  [[nodiscard]] double get_count(MonotonicTime now) const {
    return count_ * std::exp(-to_seconds(now - update_time_) / time_constant_s_);
  }

 private:
  double time_constant_s_;
  double count_ = 0;
  MonotonicTime update_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
