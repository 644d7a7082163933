#include "link/link_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vmesh::link {
namespace {

constexpr double kHistoryPacketCount = 2000;
constexpr double kMinIsolatedLossRatio = 0.0006;  // Just above one loss per history.
constexpr double kMinRecentLossRatio = 0.00001;   // Four histories after one loss.
constexpr Duration kDecayTime = 1s;
constexpr Duration kMinOutageDuration = 80ms;
// Added to the sample, so that one loss among few packets is no high ratio.
constexpr double kPriorPacketCount = 10;

}  // namespace

void LossHistory::record_packet(std::size_t lost_count) {
  packet_count_ = std::min(packet_count_ + 1, kHistoryPacketCount);
  const auto update_ratio = [this](double& ratio, bool is_counted) {
    ratio += ((is_counted ? 1 : 0) - ratio) / packet_count_;
    if (ratio < 1e-9) ratio = 0;  // Avoids denormal numbers.
  };
  update_ratio(ratio_, lost_count > 0);
  update_ratio(burst_ratio_, lost_count > 1);
}

double LossHistory::estimate_ratio(const LossHistory& prior) const {
  return std::lerp(prior.ratio_, ratio_, packet_count_ / kHistoryPacketCount);
}

void LinkEstimator::record_ack(MonotonicTime time) {
  estimate_.last_ack_time = std::max(estimate_.last_ack_time, time);
}

// As in RFC 6298.
void LinkEstimator::record_round_trip(Duration round_trip) {
  latest_round_trip_ = round_trip;
  if (!std::exchange(has_round_trip_, true)) {
    estimate_.round_trip = round_trip;
    estimate_.round_trip_variation = round_trip / 2;
    return;
  }
  const Duration error = round_trip - estimate_.round_trip;
  estimate_.round_trip_variation += (std::chrono::abs(error) - estimate_.round_trip_variation) / 4;
  estimate_.round_trip += error / 8;
}

void LinkEstimator::record_outcome(MonotonicTime send_time, std::size_t size, bool is_lost) {
  if (is_lost) {
    if (run_length_++ == 0) run_start_time_ = send_time;
    run_end_time_ = send_time;
    return;
  }
  if (send_time - decay_time_ >= kDecayTime / 16) {
    const double decay = compute_decay(send_time);
    for (double* sum : {&delivered_count_, &lost_count_, &delivered_bytes_}) *sum *= decay;
    decay_time_ = send_time;
  }
  ++delivered_count_;
  delivered_bytes_ += static_cast<double>(size);
  const std::size_t run_length = std::exchange(run_length_, 0);
  const bool is_outage = run_length > 2 && run_end_time_ - run_start_time_ >= kMinOutageDuration;
  const std::size_t lost_count = is_outage ? 1 : run_length;
  lost_count_ += static_cast<double>(lost_count);
  if (send_time <= congestion_time_) return;
  loss_.record_packet(lost_count);
  process_loss_->record_packet(lost_count);
}

LinkEstimate LinkEstimator::get_estimate(MonotonicTime now) const {
  const double decay = compute_decay(now);
  LinkEstimate estimate = estimate_;
  estimate.loss_ratio =
      lost_count_ * decay / ((lost_count_ + delivered_count_) * decay + kPriorPacketCount);
  estimate.delivery_bytes_per_second =
      static_cast<std::uint64_t>(delivered_bytes_ * decay / to_seconds(kDecayTime));
  return estimate;
}

Duration LinkEstimator::get_round_trip() const {
  return std::max(estimate_.round_trip, latest_round_trip_);
}

double LinkEstimator::get_isolated_loss_ratio() const {
  const double ratio = loss_.estimate_ratio(*process_loss_);
  return ratio < kMinIsolatedLossRatio ? 0 : ratio;
}

bool LinkEstimator::has_recent_loss() const {
  return loss_.estimate_ratio(*process_loss_) >= kMinRecentLossRatio;
}

double LinkEstimator::compute_decay(MonotonicTime now) const {
  return std::exp(-std::max(0.0, to_seconds(now - decay_time_)) / to_seconds(kDecayTime));
}

}  // namespace vmesh::link
