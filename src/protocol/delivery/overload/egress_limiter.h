#pragma once

#include <array>
#include <optional>

#include "core/time.h"
#include "delivery/overload/egress_history.h"

namespace vmesh::delivery {

// Finds the rate that the uplink carries without a queue, and follows it when it changes. The
// viewer server paces to that rate, so viewers wait in the node, and not ahead of replication and
// heartbeats. See journal/overload-controller.md.
//
// Jitter and a longer route raise the delay as a queue does. So a decrease is provisional, and must
// shed no load, until the uplink has proved to be the bottleneck: its queue overflows, or it fails
// to deliver the higher rate of a probe. A delay that begins in a surge counts as proof until it
// persists at a far lower rate, or returns faster than this node's egress could fill a queue.
class EgressLimiter {
 public:
  struct Sample {
    MonotonicTime time;
    double viewer_bits_total = 0;
    double peer_bits_total = 0;
    bool are_viewers_waiting = false;
    std::optional<Duration> uplink_delay;  // Empty if nothing was measured since the last sample.
    double loss_ratio = 0;                 // The lowest of the links that measured uplink_delay.
    Duration viewer_queue_delay{};
    double unacknowledged_viewer_bits = 0;
  };

  explicit EgressLimiter(double ceiling_bps)
      : ceiling_bps_(ceiling_bps), limit_bps_(ceiling_bps), confirmed_bps_(ceiling_bps) {}

  void add_sample(const Sample& sample);
  // Of all egress, that to peers included.
  [[nodiscard]] double get_limit_bps() const { return limit_bps_; }
  [[nodiscard]] bool is_provisional() const { return is_provisional_; }
  // The limit without provisional decreases.
  [[nodiscard]] double get_capacity_bps() const {
    return is_provisional_ ? confirmed_bps_ : limit_bps_;
  }
  // True if the last sample's delay has outlasted the decreases, and so belongs to the path or to
  // other traffic.
  [[nodiscard]] bool is_delay_external() const;

 private:
  struct Probe {
    Sample start;
    MonotonicTime deadline;
    double previous_peak_bps = 0;  // Delivered before the start.
    bool has_queue = false;        // In any of its samples.
  };

  [[nodiscard]] bool is_overflowing(const Sample& sample) const;
  void follow_delay(const Sample& sample, bool has_queue);
  void update_confirmed_rate(const Sample& sample);
  [[nodiscard]] bool may_assume_bottleneck(MonotonicTime now) const;
  // Returns true at the second onset of a delay that this node's egress cannot have caused.
  bool detect_recurring_jitter(const Sample& sample);
  void review_assumption(const Sample& sample, bool has_queue, bool has_jitter);
  void start_probe(const Sample& sample);
  void review_probe(const Sample& sample, bool has_queue);
  void confirm_bottleneck(MonotonicTime now);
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

  EgressHistory history_;
  double confirmed_bps_;  // The ceiling, until the uplink has proved to be slower.
  MonotonicTime confirmation_time_ = kDistantPast;
  bool is_assumed_ = false;   // The confirmation has only a rising demand as its evidence.
  int idle_delay_count_ = 0;  // Consecutive samples with a delay far below the peak rate.
  MonotonicTime jitter_time_ = kDistantPast;  // Of the last onset, if the egress cannot explain it.
  // Of the last two samples with a delay and no egress to viewers, oldest first.
  std::array<MonotonicTime, 2> unloaded_delay_times_{kDistantPast, kDistantPast};
  bool is_provisional_ = false;
  std::optional<Probe> probe_;
  MonotonicTime idle_time_;  // Of the last sample without waiting viewers.
  // No decrease goes below a rate that was delivered under a delay with another cause.
  double floor_bps_ = 0;
  MonotonicTime floor_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
