#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/link_estimate.h"

namespace vmesh::link {

// The share of packets that begin a run of lost packets, among the last few thousand. Parity
// repairs isolated losses only, so a burst or an outage counts once.
class LossHistory {
 public:
  // For each delivered packet, with the count of those lost just before it, or 1 for an outage.
  void record_packet(std::size_t lost_count);
  // True if few losses take a second packet, such as the duplicate of the first.
  [[nodiscard]] bool has_only_isolated_losses() const { return burst_ratio_ < ratio_ / 8; }
  [[nodiscard]] double get_ratio() const { return ratio_; }
  // Relies on `prior` until this history has enough packets.
  [[nodiscard]] double estimate_ratio(const LossHistory& prior) const;

 private:
  double ratio_ = 0;
  double burst_ratio_ = 0;  // Of the packets that begin a run of two or more.
  double packet_count_ = 0;
};

// Measures the round trip, the loss and the delivery rate of the packets to one peer.
class LinkEstimator {
 public:
  // `process_loss` is shared by the links of a process, and outlives them.
  explicit LinkEstimator(LossHistory& process_loss) : process_loss_(&process_loss) {}

  void record_ack(MonotonicTime time);
  void record_round_trip(Duration round_trip);
  // Parity would not help against the losses up to `now`.
  void record_congestion(MonotonicTime now) { congestion_time_ = now; }
  // Call once for each packet, in the order of sending.
  void record_outcome(MonotonicTime send_time, std::size_t size, bool is_lost);

  // Lacks queue_delay.
  [[nodiscard]] LinkEstimate get_estimate(MonotonicTime now) const;
  // The larger of the smoothed and the latest round trip.
  [[nodiscard]] Duration get_round_trip() const;
  [[nodiscard]] Duration get_round_trip_variation() const { return estimate_.round_trip_variation; }
  // The ratio for which to size parity. 0 on a clean link.
  [[nodiscard]] double get_isolated_loss_ratio() const;
  // True after even rare bursts, which get no parity.
  [[nodiscard]] bool has_recent_loss() const;

 private:
  [[nodiscard]] double compute_decay(MonotonicTime now) const;

  LossHistory* process_loss_;
  LossHistory loss_;
  LinkEstimate estimate_;
  bool has_round_trip_ = false;
  Duration latest_round_trip_{};
  MonotonicTime congestion_time_ = kDistantPast;
  // The current run of lost packets.
  std::size_t run_length_ = 0;
  MonotonicTime run_start_time_;
  MonotonicTime run_end_time_;
  // Sums that decay exponentially from decay_time_.
  double delivered_count_ = 0;
  double lost_count_ = 0;
  double delivered_bytes_ = 0;
  MonotonicTime decay_time_ = kDistantPast;
};

}  // namespace vmesh::link
