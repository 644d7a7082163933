#pragma once

#include "core/time.h"

namespace vmesh::delivery {

// Finds the rate of joins that keeps a shared queue short. A join costs as much as several seconds
// of playing, so the queue answers to that rate at once. As the audience fills the capacity, the
// rate that fits falls to 0, before any queue stands. See journal/audience-limit.md.
class JoinRateLimiter {
 public:
  // `delay_ratio` is the present delay over that at which limiting begins. From then on the
  // limit keeps it at `held_ratio`, which leaves capacity for the viewers of a lost cabinet.
  void add_sample(MonotonicTime now, double delay_ratio, double held_ratio, double viewer_count);

  [[nodiscard]] bool has_credit() const { return !is_limiting_ || credit_ >= 1; }
  void record_admission();
  void record_refusal(MonotonicTime now) {
    if (!has_credit()) refusal_time_ = now;
  }
  [[nodiscard]] bool is_limiting() const { return is_limiting_; }

 private:
  MonotonicTime sample_time_ = kDistantPast;
  MonotonicTime refusal_time_ = kDistantPast;
  bool is_limiting_ = false;
  double limit_ = 0;  // Per second, like admission_rate_.
  double credit_ = 0;
  double admission_rate_ = 0;
  int admission_count_ = 0;  // Since the last sample.
};

}  // namespace vmesh::delivery
