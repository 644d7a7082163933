#pragma once

#include <array>
#include <optional>

#include "core/time.h"

namespace vmesh::delivery {

// Finds the rate that the uplink carries without a queue, and follows it when it changes. The
// viewer server paces to that rate, so viewers wait in the node, and not ahead of replication and
// heartbeats. See journal/overload-controller.md.
class EgressLimiter {
 public:
  struct Sample {
    MonotonicTime time;
    double viewer_bits_total = 0;
    double peer_bits_total = 0;
    bool are_viewers_waiting = false;
    std::optional<Duration> uplink_delay;  // Empty if nothing was measured since the last sample.
  };

  explicit EgressLimiter(double ceiling_bps) : ceiling_bps_(ceiling_bps), limit_bps_(ceiling_bps) {}

  void add_sample(const Sample& sample);
  // Of all egress, that to peers included.
  [[nodiscard]] double get_limit_bps() const { return limit_bps_; }
  // True if the last sample's delay has outlasted the decreases, and so belongs to the path or to
  // other traffic.
  [[nodiscard]] bool is_delay_external() const;

 private:
  void decrease_limit(const Sample& sample, Duration delay);
  [[nodiscard]] double compute_episode_bps(const Sample& sample) const;

  const double ceiling_bps_;
  double limit_bps_;
  std::array<Sample, 2> previous_samples_;  // Oldest first.
  // An episode is a series of samples with a queue.
  Sample episode_baseline_;                  // Precedes the bytes that have formed the queue.
  MonotonicTime queue_time_ = kDistantPast;  // Of the last sample with a queue.
  Duration queue_delay_{};
  MonotonicTime decrease_time_ = kDistantPast;
  bool is_draining_ = false;  // From a decrease until a sample shows no queue.
  int decrease_count_ = 0;    // Recent ones.
  int increase_count_ = 0;    // Since the last decrease.
};

}  // namespace vmesh::delivery
