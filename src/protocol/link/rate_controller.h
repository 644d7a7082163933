#pragma once

#include <cstddef>
#include <optional>

#include "core/time.h"

namespace vmesh::link {

// Paces the packets to one peer. It starts at a rate that sends a takeover's backlog in about one
// round trip, and slows down for a standing queue and for a policer's heavy loss, but not for
// random loss, a burst or an outage. It decides once per round, which lasts about one round trip.
// Rates are in bytes per second. See journal/link-rate-control.md.
class RateController {
 public:
  struct Traffic {
    double random_loss_ratio = 0;  // What the path loses without congestion.
    Duration live_backlog{};       // The wait of the oldest unsent message of Lane::kStream.
  };

  // For each message of Lane::kStream, whose rate a queue of other traffic must not take away.
  void record_demand(std::size_t size, MonotonicTime now);
  void record_delivery(std::size_t size);
  // `begins_run` is true if the preceding packet was delivered.
  void record_loss(MonotonicTime send_time, bool begins_run);
  void record_round_trip(Duration round_trip, const Traffic& traffic, MonotonicTime now);
  // Disregards the fate of the packets sent so far, as after an outage.
  void discard_round(MonotonicTime now);
  void record_transmission(std::size_t size, MonotonicTime now);
  // Call after each flush, with whether packets wait for the pacer alone.
  void set_waiting(bool is_waiting) { is_waiting_ = is_waiting; }

  [[nodiscard]] bool can_send(MonotonicTime now) const { return next_send_time_ <= now; }
  // When to continue after can_send was false. Several packets are due by then.
  [[nodiscard]] MonotonicTime get_resume_time() const;
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] std::size_t get_window() const;  // The most bytes in flight.
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  [[nodiscard]] Duration get_base_round_trip() const {
    return base_round_trip_.value_or(Duration::zero());
  }
  [[nodiscard]] bool is_congested() const { return congested_round_count_ > 0; }

 private:
  struct Round {
    MonotonicTime start_time = kDistantPast;
    Duration min_round_trip = Duration::max();
    double delivered_bytes = 0;
    double delivered_count = 0;
    double lost_count = 0;
    int loss_run_count = 0;
  };

  void finish_round(const Traffic& traffic, MonotonicTime now);
  void update_base_round_trip(MonotonicTime now);
  [[nodiscard]] double get_initial_rate() const;
  [[nodiscard]] double get_live_rate(MonotonicTime now) const;

  std::optional<Duration> base_round_trip_;  // Without a queue.
  MonotonicTime base_time_;                  // When a round last confirmed it.
  double rate_ = get_initial_rate();
  MonotonicTime next_send_time_ = kDistantPast;
  MonotonicTime limit_time_ = kDistantPast;  // When the pacer last held a packet back.
  bool is_waiting_ = false;
  Round round_;
  MonotonicTime decrease_time_ = kDistantPast;  // Earlier packets say nothing about rate_.
  Duration queue_delay_{};
  Duration decrease_queue_delay_{};  // At the last decrease, while the congestion lasts.
  double delivery_rate_ = 0;         // A decaying maximum.
  double live_rate_ = 0;             // Decays exponentially from demand_time_.
  MonotonicTime demand_time_ = kDistantPast;
  std::int64_t congested_round_count_ = 0;  // Consecutive, like clear_round_count_.
  std::int64_t clear_round_count_ = 0;
  std::int64_t lossy_round_count_ = 0;  // Consecutive rounds that lost most of their packets.
};

}  // namespace vmesh::link
