#include "link/rate_controller.h"

#include <algorithm>
#include <cmath>

namespace vmesh::link {
namespace {

constexpr double kMegabit = 1e6 / 8;
constexpr double kMinRate = 0.5 * kMegabit;
constexpr double kMinInitialRate = 200 * kMegabit;
constexpr double kMaxInitialRate = 2000 * kMegabit;
constexpr double kMaxRate = 10'000 * kMegabit;
// Fits into the receive buffer that Linux grants with the default net.core.rmem_max.
constexpr double kMinWindow = 192 << 10;
constexpr Duration kBurstDuration = 2ms;
// A process that wakes late, as under a CPU quota, may send what it has missed.
constexpr Duration kMaxLateness = 100ms;
constexpr Duration kMinRoundDuration = 10ms;

constexpr Duration kMaxQueueDelay = 20ms;
// Beyond either, the path cannot carry the live lane, which then loses its reservation.
constexpr Duration kMaxLiveBacklog = 1s;
constexpr Duration kOverloadQueueDelay = 100ms;
// A delay that outlasts this much slowing down belongs to the path or to other traffic.
constexpr Duration kBaseLifetime = 2s;
constexpr double kMaxLossRatio = 0.1;
constexpr double kMaxRandomLossRatio = 0.15;  // The most that random loss adds to it.
constexpr int kMinLossRunCount = 3;
// Rounds in a row that lose most of their packets. One burst of loss spans at most two.
constexpr int kOverflowRoundCount = 3;
constexpr double kMinOverflowLossFactor = 1.5;  // Lost packets per delivered one.
constexpr double kMinOverflowLossCount = 8;     // Packets per round.
constexpr double kDecreaseFactor = 0.75;
constexpr double kDeliveryRateDecay = 0.85;
constexpr double kReservationFactor = 2;
constexpr Duration kDemandDecayTime = 1s;
constexpr double kIncreaseStep = 0.02;
constexpr double kMaxIncreaseFactor = 1.4;
// An unused rate doubles in this time, up to the initial rate.
constexpr Duration kRecoveryTime = 2s;

}  // namespace

void RateController::record_demand(std::size_t size, MonotonicTime now) {
  live_rate_ = get_live_rate(now) + static_cast<double>(size) / to_seconds(kDemandDecayTime);
  demand_time_ = now;
}

double RateController::get_live_rate(MonotonicTime now) const {
  return live_rate_ * std::exp(-to_seconds(std::max(now, demand_time_) - demand_time_) /
                               to_seconds(kDemandDecayTime));
}

void RateController::record_delivery(std::size_t size) {
  ++round_.delivered_count;
  round_.delivered_bytes += static_cast<double>(size);
}

void RateController::record_loss(MonotonicTime send_time, bool begins_run) {
  if (send_time < decrease_time_) return;
  ++round_.lost_count;
  if (begins_run) ++round_.loss_run_count;
}

void RateController::record_round_trip(Duration round_trip, const Traffic& traffic,
                                       MonotonicTime now) {
  if (!base_round_trip_) {
    base_round_trip_ = round_trip;
    base_time_ = now;
    rate_ = get_initial_rate();
    round_ = {.start_time = now - round_trip};
  }
  round_.min_round_trip = std::min(round_.min_round_trip, round_trip);
  if (now - round_.start_time >= std::max(*base_round_trip_, kMinRoundDuration)) {
    const bool follows_decrease = now - round_trip < decrease_time_;
    if (!follows_decrease) finish_round(traffic, now);
    round_ = {.start_time = now};
  }
}

void RateController::discard_round(MonotonicTime now) {
  decrease_time_ = now;
  round_ = {.start_time = now};
}

void RateController::finish_round(const Traffic& traffic, MonotonicTime now) {
  update_base_round_trip(now);
  const double seconds = to_seconds(now - round_.start_time);
  delivery_rate_ = std::max(round_.delivered_bytes / seconds, delivery_rate_ * kDeliveryRateDecay);
  // A full queue or a policer passes some packets between those that it drops. A burst does not.
  const bool has_loss_runs =
      round_.loss_run_count >= kMinLossRunCount &&
      round_.lost_count >
          (kMaxLossRatio + std::min(2 * traffic.random_loss_ratio, kMaxRandomLossRatio)) *
              (round_.lost_count + round_.delivered_count);
  // A short queue drops the tail of each window in one run, and its repetition too.
  const bool loses_most =
      round_.lost_count >
      std::max(kMinOverflowLossFactor * round_.delivered_count, kMinOverflowLossCount);
  lossy_round_count_ = loses_most ? lossy_round_count_ + 1 : 0;
  const bool has_overflow = lossy_round_count_ >= kOverflowRoundCount;
  const bool has_heavy_loss = has_loss_runs || has_overflow;
  if (has_heavy_loss || queue_delay_ > kMaxQueueDelay) {
    clear_round_count_ = 0;
    // Traffic that the pacer has not held back is too light to be the cause, unless it overflows.
    const bool is_cause =
        ++congested_round_count_ >= 2 && now - limit_time_ <= 3 * round_.min_round_trip;
    if (!is_cause && !has_overflow) return;
    const bool is_overloaded =
        traffic.live_backlog > kMaxLiveBacklog || queue_delay_ > kOverloadQueueDelay;
    const double reserved_rate = is_overloaded ? 0 : kReservationFactor * get_live_rate(now);
    double rate = rate_;
    // A queue that no longer grows is draining, or belongs to other traffic.
    if (has_heavy_loss || queue_delay_ > decrease_queue_delay_ + decrease_queue_delay_ / 4) {
      rate = kDecreaseFactor * std::min(rate_, delivery_rate_);
      decrease_time_ = now;
      decrease_queue_delay_ = queue_delay_;
    }
    rate_ = std::max({rate, reserved_rate, kMinRate});
    return;
  }
  decrease_queue_delay_ = {};
  congested_round_count_ = 0;
  const double factor =
      std::min(1 + kIncreaseStep * static_cast<double>(++clear_round_count_), kMaxIncreaseFactor);
  const double proven_rate = std::min(rate_, delivery_rate_) * factor;
  const double recovered_rate =
      std::min(rate_ * std::exp2(seconds / to_seconds(kRecoveryTime)), get_initial_rate());
  rate_ = std::min(std::max({rate_, proven_rate, recovered_rate}), kMaxRate);
}

void RateController::update_base_round_trip(MonotonicTime now) {
  Duration base = std::min(base_round_trip_.value_or(Duration::max()), round_.min_round_trip);
  if (now - base_time_ >= kBaseLifetime && congested_round_count_ >= 2)
    base = round_.min_round_trip;
  base_round_trip_ = base;
  queue_delay_ = round_.min_round_trip - base;
  if (queue_delay_ <= kMaxQueueDelay) base_time_ = now;
}

void RateController::record_transmission(std::size_t size, MonotonicTime now) {
  next_send_time_ = std::max(next_send_time_, now - (is_waiting_ ? kMaxLateness : kBurstDuration)) +
                    from_seconds(static_cast<double>(size) / rate_);
  if (next_send_time_ > now) limit_time_ = now;
}

MonotonicTime RateController::get_resume_time() const {
  return next_send_time_ + kBurstDuration / 2;
}

std::size_t RateController::get_window() const {
  const Duration round_trip = base_round_trip_.value_or(kMinRoundDuration);
  return static_cast<std::size_t>(std::max(kMinWindow, 2 * rate_ * to_seconds(round_trip)));
}

// On a short path, the window limits the rate instead.
double RateController::get_initial_rate() const {
  if (!base_round_trip_) return kMinInitialRate;
  return std::clamp(kMinWindow / to_seconds(*base_round_trip_ + 1us), kMinInitialRate,
                    kMaxInitialRate);
}

}  // namespace vmesh::link
