#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "core/time.h"

namespace vmesh::link {

// Limits Lane::kBulk to what a receiver with a backlog handles. Each request for a pause also
// halves the bytes in flight, which then grow by half per round trip.
class BulkCredit {
 public:
  // `pause` is 0 if the receiver has no backlog. `window` is the limit of the rate controller.
  void handle_ack(Duration pause, std::size_t acked_bytes, std::size_t window, MonotonicTime now) {
    if (pause > Duration::zero()) {
      if (now >= resume_time_) window_ = std::max(kMinWindow, std::min(window_, window) / 2);
      resume_time_ = now + pause;
      return;
    }
    resume_time_ = kDistantPast;
    window_ = window_ < window ? window_ + acked_bytes / 2 : kUnlimited;
  }

  [[nodiscard]] bool is_limited() const { return window_ != kUnlimited; }
  // MonotonicTime::max() until an acknowledgement arrives.
  [[nodiscard]] MonotonicTime get_send_time(std::size_t bytes_in_flight) const {
    return bytes_in_flight < window_ ? resume_time_ : MonotonicTime::max();
  }

 private:
  static constexpr std::size_t kMinWindow = 96 << 10;
  static constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();

  std::size_t window_ = kUnlimited;
  MonotonicTime resume_time_ = kDistantPast;
};

}  // namespace vmesh::link
