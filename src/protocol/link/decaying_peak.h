#pragma once

#include <algorithm>
#include <cmath>

#include "core/time.h"

namespace vmesh::link {

// The highest recent sample of a delay, which halves in each half-life.
class DecayingPeak {
 public:
  explicit DecayingPeak(Duration half_life) : half_life_(half_life) {}

  void add_sample(Duration delay, MonotonicTime now) {
    if (delay == Duration::zero() || delay <= get_delay(now)) return;
    peak_ = delay;
    peak_time_ = now;
  }

  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    if (peak_ == Duration::zero()) return {};
    const double age = to_seconds(std::max(now, peak_time_) - peak_time_);
    return from_seconds(to_seconds(peak_) * std::exp2(-age / to_seconds(half_life_)));
  }

  [[nodiscard]] bool exceeds(Duration limit, MonotonicTime now) const {
    return peak_ > limit && get_delay(now) > limit;
  }

 private:
  Duration half_life_;
  Duration peak_{};
  MonotonicTime peak_time_ = kDistantPast;
};

}  // namespace vmesh::link
