#pragma once

#include <cstdint>

#include "core/time.h"

namespace vmesh::delivery {

// Finds the share of new TCP connections that a node answers. Once the network's queue outlasts
// the clients' timeout, no refusal reaches them, and the handshakes of their retries alone keep it
// full. A SYN that is dropped gets no packet in return, so the queue drains, and the other clients
// get their Retry-After in time. See journal/audience-limit.md.
class ConnectionLimiter {
 public:
  struct Sample {
    Duration congestion_delay{};  // See LinkEstimate.
    std::uint64_t dropped_total = 0;
    double viewer_count = 0;
    bool has_load = false;  // Otherwise viewers cannot have begun the queue.
  };

  void add_sample(MonotonicTime now, const Sample& sample);

  [[nodiscard]] double get_share() const { return share_; }
  [[nodiscard]] bool is_limiting() const { return share_ < 1; }

 private:
  double share_ = 1;
  double limit_ = 0;  // Connections per second.
  std::uint64_t dropped_total_ = 0;
  MonotonicTime step_time_ = kDistantPast;
  MonotonicTime load_time_ = kDistantPast;
  MonotonicTime short_queue_time_;         // Of the last sample with a short queue.
  MonotonicTime end_time_ = kDistantPast;  // Of the last limit.
};

}  // namespace vmesh::delivery
