#pragma once

#include <deque>

#include "core/time.h"

namespace vmesh::delivery {

// Estimates the rate per second from samples of a counter.
//
// Viewers of a channel fetch each segment at the same instant, so the rate is averaged over one
// segment duration. Such an interval occasionally holds two bursts or none, so the estimate is the
// median of the last few averages. The sustained rate also ignores a peak of a few seconds.
class RateMeter {
 public:
  void add_sample(MonotonicTime now, double total);
  [[nodiscard]] double get_rate() const { return rate_; }
  // The lower of get_rate() and the average of the last 8 s.
  [[nodiscard]] double get_sustained_rate() const { return sustained_rate_; }

 private:
  struct Sample {
    MonotonicTime time;
    double total = 0;
  };

  // Of the shortest suffix of samples_ that covers about `duration`.
  [[nodiscard]] double compute_average(Duration duration) const;

  std::deque<Sample> samples_;
  std::deque<double> averages_;
  double rate_ = 0;
  double sustained_rate_ = 0;
};

}  // namespace vmesh::delivery
