#pragma once

#include <array>
#include <optional>

#include "core/time.h"

namespace vmesh::delivery {

// Finds the rate that the uplink carries without a queue, and follows it when it changes. The
// viewer server paces to that rate, so viewers wait in the node, and not ahead of replication and
// heartbeats. See journal/overload-controller.md.
//
// Jitter and a longer route also raise the delay. So a series of decreases is provisional at first,
// and is reverted if the delay does not depend on the rate.
class EgressLimiter {
 public:
  struct Sample {
    MonotonicTime time;
    double viewer_bits_total = 0;  // That viewers have acknowledged.
    double peer_bits_total = 0;
    bool are_viewers_waiting = false;
    std::optional<Duration> uplink_delay;  // Empty if nothing was measured since the last sample.
    Duration viewer_queue_delay{};
    double unsent_viewer_bits = 0;  // In the viewers' sockets.
    double loss_ratio = 0;          // The lowest of the links that measured uplink_delay.
  };

  explicit EgressLimiter(double ceiling_bps) : ceiling_bps_(ceiling_bps), limit_bps_(ceiling_bps) {}

  void add_sample(const Sample& sample);
  // Of all egress, that to peers included.
  [[nodiscard]] double get_limit_bps() const { return limit_bps_; }
  // The same without provisional decreases, which must not shed load.
  [[nodiscard]] double get_confirmed_limit_bps() const {
    return confirmed_limit_bps_.value_or(limit_bps_);
  }
  [[nodiscard]] bool is_provisional() const { return confirmed_limit_bps_.has_value(); }
  // True from a decrease until a sample shows no queue.
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  // True if the last sample's delay has outlasted the decreases, and so belongs to the path or to
  // other traffic.
  [[nodiscard]] bool is_delay_external() const;

 private:
  [[nodiscard]] Duration get_delay_threshold(MonotonicTime now) const;
  // True if packet loss or the sockets' backlog shows a full uplink, as jitter does not.
  [[nodiscard]] bool is_overflowing(const Sample& sample) const;
  void handle_queue(const Sample& sample, Duration delay);
  void decrease_limit(const Sample& sample, Duration delay);
  void revert_decreases(const Sample& sample, Duration jitter);
  void increase_limit(const Sample& sample);

  const double ceiling_bps_;
  double limit_bps_;
  std::optional<double> confirmed_limit_bps_;  // Set while limit_bps_ is provisional.
  std::array<Sample, 2> previous_samples_;     // Oldest first.
  // An episode is a series of samples with a queue.
  Sample episode_baseline_;                  // Precedes the bytes that have formed the queue.
  MonotonicTime queue_time_ = kDistantPast;  // Of the last sample with a queue.
  Duration queue_delay_{};
  double peak_bps_ = 0;  // The highest rate in the series of decreases. 0 without a series.
  MonotonicTime first_decrease_time_ = kDistantPast;
  MonotonicTime decrease_time_ = kDistantPast;
  bool is_draining_ = false;
  double undrained_limit_bps_ = 0;          // The limit at which the draining queue formed.
  int decrease_count_ = 0;                  // Recent ones.
  int increase_count_ = 0;                  // Since the last decrease.
  MonotonicTime wait_time_ = kDistantPast;  // Of the last sample with waiting viewers.
  MonotonicTime overflow_time_ = kDistantPast;
  Duration jitter_{};  // A delay that remained at a lower rate.
  MonotonicTime revert_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
