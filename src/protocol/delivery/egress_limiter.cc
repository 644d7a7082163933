#include "delivery/egress_limiter.h"

#include <algorithm>
#include <utility>

namespace vmesh::delivery {
namespace {

// The transport slows down for a queue of kMaxUplinkDelay, so viewers must yield first. A node
// without a recent decrease needs stronger evidence, since a busy CPU also delays packets.
constexpr Duration kMaxUplinkDelay = 20ms;
constexpr Duration kFirstDecreaseDelay = 50ms;
constexpr Duration kEpisodeGap = 1s;
constexpr Duration kMaxEpisodeDuration = 2500ms;  // Long enough to halve the limit.
constexpr Duration kDecreaseLifetime = 30s;
constexpr double kDecreaseFactor = 0.9;
constexpr double kMinLimitBps = 1e6;
// Each increase is larger than the last by this share, divided by the square of the number of
// recent decreases. So the limit recovers at once from an isolated one, stays long near a rate that
// several confirm, and still multiplies within seconds if the uplink has become faster.
constexpr double kIncreaseStep = 0.05;
constexpr int kMaxDecreaseCount = 8;
constexpr double kMaxIncrease = 0.5;
// With a smaller share of the egress, viewers are not the cause of a queue.
constexpr double kMinViewerShare = 0.25;
// A queue drains at this share of a rate that the uplink has carried.
constexpr double kDrainingRateRatio = 0.7;
constexpr Duration kMinDrainedDelay = 30ms;  // Per sample, at that rate.
// Waiting viewers get at least this share of the limit, unless the uplink has become slower.
constexpr double kMinUsedLimitRatio = 0.7;
constexpr double kMaxSeriesRateRatio = 2;        // A limit that has risen more starts a new series.
constexpr Duration kMinSeriesDuration = 1750ms;  // Before it is reverted.
constexpr Duration kMaxJitter = 400ms;
constexpr int kJitterFactor = 2;
constexpr Duration kJitterLifetime = 30s;
// Longer than a segment, so the demand has exceeded the limit for several.
constexpr Duration kConfirmingWait = 2200ms;
constexpr Duration kOverflowBacklog = 1500ms;
constexpr double kOverflowLossRatio = 0.1;
constexpr Duration kOverflowLifetime = 10s;
constexpr int kOverflowDecreaseCount = 4;  // One decrease for an overflow counts as this many.
constexpr Duration kUnusedLimitTimeout = 2500ms;  // Longer than a segment.

double compute_rate_bps(const EgressLimiter::Sample& first, const EgressLimiter::Sample& last) {
  const double bits = last.viewer_bits_total - first.viewer_bits_total + last.peer_bits_total -
                      first.peer_bits_total;
  return bits / to_seconds(last.time - first.time);
}

}  // namespace

void EgressLimiter::add_sample(const Sample& sample) {
  if (sample.are_viewers_waiting) wait_time_ = sample.time;
  const bool has_overflow = is_overflowing(sample);
  if (has_overflow) {
    jitter_ = {};
    overflow_time_ = sample.time;
  }
  if (sample.uplink_delay > get_delay_threshold(sample.time)) {
    const bool is_first = sample.time - std::exchange(queue_time_, sample.time) > kEpisodeGap;
    if (is_first) {
      episode_baseline_ = has_overflow ? previous_samples_.back() : previous_samples_.front();
    }
    // One sample may be a peer's burst.
    if (!is_first || has_overflow) handle_queue(sample, *sample.uplink_delay);
    queue_delay_ = *sample.uplink_delay;
  } else if (sample.uplink_delay && std::exchange(is_draining_, false)) {
    // The queue is gone, so the uplink has carried the episode's bits. The limit fell below their
    // rate only to drain it.
    limit_bps_ = std::clamp(kDecreaseFactor * compute_rate_bps(episode_baseline_, sample),
                            limit_bps_, std::max(limit_bps_, undrained_limit_bps_));
  } else if (limit_bps_ < ceiling_bps_) {
    increase_limit(sample);
  }
  const bool is_confirmed = peak_bps_ > 0 && ((has_overflow && is_draining_) ||
                                              sample.viewer_queue_delay >= kConfirmingWait);
  if (is_confirmed || limit_bps_ >= get_confirmed_limit_bps()) confirmed_limit_bps_.reset();
  previous_samples_ = {previous_samples_.back(), sample};
}

bool EgressLimiter::is_delay_external() const {
  const MonotonicTime now = previous_samples_.back().time;
  return now - revert_time_ < kMaxEpisodeDuration ||
         (queue_time_ == now && now - episode_baseline_.time >= kMaxEpisodeDuration);
}

Duration EgressLimiter::get_delay_threshold(MonotonicTime now) const {
  const bool has_decreased = peak_bps_ > 0 && now - decrease_time_ < kDecreaseLifetime;
  return std::max(has_decreased ? kMaxUplinkDelay : kFirstDecreaseDelay,
                  now - revert_time_ < kJitterLifetime ? kJitterFactor * jitter_ : Duration{});
}

bool EgressLimiter::is_overflowing(const Sample& sample) const {
  const double rate_bps = std::max(peak_bps_, compute_rate_bps(previous_samples_.front(), sample));
  return sample.loss_ratio >= kOverflowLossRatio ||
         std::min(sample.unsent_viewer_bits, previous_samples_.back().unsent_viewer_bits) >
             rate_bps * to_seconds(kOverflowBacklog);
}

void EgressLimiter::handle_queue(const Sample& sample, Duration delay) {
  const double viewer_bits = sample.viewer_bits_total - episode_baseline_.viewer_bits_total;
  const double bits = viewer_bits + sample.peer_bits_total - episode_baseline_.peer_bits_total;
  if (viewer_bits <= kMinViewerShare * bits) return;
  if (sample.time - decrease_time_ >= kDecreaseLifetime) decrease_count_ = 0;
  if (decrease_count_ == 0 || limit_bps_ > kMaxSeriesRateRatio * peak_bps_) {
    confirmed_limit_bps_ = get_confirmed_limit_bps();
    first_decrease_time_ = sample.time;
    peak_bps_ = 0;
  }
  const double rate_bps = compute_rate_bps(previous_samples_.front(), sample);
  const bool is_uplink_slower =
      rate_bps < kMinUsedLimitRatio * limit_bps_ && sample.are_viewers_waiting &&
      std::ranges::all_of(previous_samples_, &Sample::are_viewers_waiting);
  peak_bps_ = is_uplink_slower || sample.time - overflow_time_ < kOverflowLifetime
                  ? rate_bps
                  : std::max(peak_bps_, rate_bps);
  if (std::max(rate_bps, limit_bps_) < kDrainingRateRatio * peak_bps_ &&
      delay > queue_delay_ - kMinDrainedDelay && delay < kMaxJitter &&
      sample.time - first_decrease_time_ >= kMinSeriesDuration) {
    return revert_decreases(sample, std::max(delay, queue_delay_));
  }
  decrease_limit(sample, delay);
}

void EgressLimiter::decrease_limit(const Sample& sample, Duration delay) {
  const int added_count = sample.time == overflow_time_ ? kOverflowDecreaseCount : 1;
  decrease_count_ = std::min(decrease_count_ + added_count, kMaxDecreaseCount);
  if (!is_draining_) undrained_limit_bps_ = limit_bps_;
  // The uplink has not yet carried all of these bits.
  limit_bps_ = std::min(limit_bps_, compute_rate_bps(episode_baseline_, sample));
  if (delay > kDecreaseFactor * queue_delay_)
    limit_bps_ *= kDecreaseFactor;  // It drains too slowly.
  limit_bps_ = std::max(limit_bps_, std::min(kMinLimitBps, ceiling_bps_));
  decrease_time_ = sample.time;
  increase_count_ = 0;
  is_draining_ = true;
}

void EgressLimiter::revert_decreases(const Sample& sample, Duration jitter) {
  limit_bps_ = std::clamp(std::exchange(peak_bps_, 0), get_confirmed_limit_bps(), ceiling_bps_);
  decrease_count_ = 1;
  is_draining_ = false;
  jitter_ = jitter;
  revert_time_ = sample.time;
}

void EgressLimiter::increase_limit(const Sample& sample) {
  const bool is_unused =
      sample.time - std::max(wait_time_, decrease_time_) >= kUnusedLimitTimeout &&
      sample.time - overflow_time_ >= kOverflowLifetime;
  if (decrease_count_ > 1 && is_unused) {
    decrease_count_ = 1;
    increase_count_ = 0;
  }
  if (!sample.are_viewers_waiting && decrease_count_ > 1) return;
  const double increase = kIncreaseStep * ++increase_count_ / (decrease_count_ * decrease_count_);
  limit_bps_ = std::min(limit_bps_ * (1 + std::min(increase, kMaxIncrease)), ceiling_bps_);
}

}  // namespace vmesh::delivery
