#pragma once

#include <cstdint>
#include <deque>

#include "core/time.h"

namespace vmesh::delivery {

// Estimates a rate from samples of a byte counter.
//
// Viewers of a channel fetch each segment at the same instant, so the rate is averaged over one
// segment duration. Such an interval occasionally holds two bursts or none, so the estimate is the
// median of the last few averages. The sustained rate also ignores a peak of a few seconds.
class EgressMeter {
 public:
  void add_sample(MonotonicTime now, std::uint64_t bytes_total);
  [[nodiscard]] double get_rate_bps() const { return rate_bps_; }
  // The lower of get_rate_bps() and the average of the last 8 s.
  [[nodiscard]] double get_sustained_rate_bps() const { return sustained_rate_bps_; }

 private:
  struct Sample {
    MonotonicTime time;
    std::uint64_t bytes_total = 0;
  };

  // Of the shortest suffix of samples_ that covers about `duration`.
  [[nodiscard]] double compute_average_bps(Duration duration) const;

  std::deque<Sample> samples_;
  std::deque<double> averages_bps_;
  double rate_bps_ = 0;
  double sustained_rate_bps_ = 0;
};

}  // namespace vmesh::delivery
