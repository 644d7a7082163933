#pragma once

#include <algorithm>

#include "core/time.h"

namespace vmesh::delivery {

// Starts full. A withdrawal needs only a positive balance, so it may exceed the capacity.
class TokenBucket {
 public:
  TokenBucket(double capacity, double tokens_per_second)
      : capacity_(capacity), tokens_per_second_(tokens_per_second) {}

  void set_capacity(double capacity) { capacity_ = capacity; }
  void add_tokens(double count) { deficit_ = std::max(0.0, deficit_ - count); }

  void remove_tokens(double count, MonotonicTime now) {
    add_tokens(to_seconds(now - update_time_) * tokens_per_second_);
    update_time_ = now;
    deficit_ += count;
  }

  // Returns when the refill alone makes the balance positive. That may be in the past.
  [[nodiscard]] MonotonicTime get_refill_time() const {
    return update_time_ + from_seconds((deficit_ - capacity_) / tokens_per_second_);
  }

  [[nodiscard]] bool try_remove_tokens(double count, MonotonicTime now) {
    if (now < get_refill_time()) return false;
    remove_tokens(count, now);
    return true;
  }

 private:
  double capacity_;
  double tokens_per_second_;
  double deficit_ = 0;  // The capacity minus the balance, at update_time_.
  MonotonicTime update_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
