#include "delivery/overload/egress_limiter.h"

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

// Below this share of the confirmed rate, a node sheds nothing (P15 in docs/guarantees.md).
constexpr double kMinSheddingUtilization = 0.7;
constexpr Duration kConfirmationLifetime = 10s;
constexpr double kOverflowLossRatio = 0.1;
constexpr Duration kOverflowBacklog = 1500ms;
constexpr Duration kOverflowDelay = 500ms;
constexpr Duration kMinDelayGrowth = 30ms;  // Per sample.
// A provisional limit is probed once it has held viewers back for a whole segment, and enough of
// their bytes wait to fill the probe.
constexpr Duration kProbeWaitDuration = 2s;
constexpr Duration kProbeQueueDelay = 750ms;
constexpr double kProbeFactor = 1.6;
// Acknowledgements lag by the uplink's delay, which therefore extends a probe up to the maximum.
constexpr Duration kMinProbeDuration = 700ms;
constexpr Duration kMaxProbeDuration = 1700ms;
// A probe fails if it delivers these multiples of the previous peak neither on average nor at its
// peak, and leaves this share of its bits in the sockets.
constexpr double kMinProbeGain = 1.15;
constexpr double kMinPeakGain = 1.3;
constexpr double kMaxUndeliveredShare = 0.2;
constexpr Duration kFloorLifetime = 30s;
// A delay alone lowers the limit to no less than this share of the recent peak.
constexpr double kMinPeakShare = 0.5;
// A delay up to the maximum has another cause if it lasts while the offered rate is below this
// share of the peak.
constexpr double kMaxIdleShare = 0.6;
constexpr Duration kMaxExternalDelay = 700ms;
constexpr int kIdleDelayCount = 3;
constexpr Duration kMaxJitterInterval = 5s;  // Between two delays that the egress cannot explain.

double count_bits(const EgressLimiter::Sample& first, const EgressLimiter::Sample& last) {
  return last.viewer_bits_total - first.viewer_bits_total + last.peer_bits_total -
         first.peer_bits_total;
}

bool has_backlog(const EgressLimiter::Sample& sample, double rate_bps) {
  return sample.unacknowledged_viewer_bits > rate_bps * to_seconds(kOverflowBacklog);
}

}  // namespace

void EgressLimiter::add_sample(const Sample& sample) {
  const bool has_decreased = sample.time - decrease_time_ < kDecreaseLifetime;
  const bool has_queue =
      sample.uplink_delay > (has_decreased ? kMaxUplinkDelay : kFirstDecreaseDelay);
  const double bits_total = sample.viewer_bits_total + sample.peer_bits_total;
  history_.add_sample({sample.time, bits_total, bits_total - sample.unacknowledged_viewer_bits,
                       sample.viewer_bits_total});
  if (!sample.are_viewers_waiting) idle_time_ = sample.time;
  const bool has_jitter = detect_recurring_jitter(sample);
  const bool has_overflow = has_queue && is_overflowing(sample);
  if (has_overflow || sample.time - floor_time_ >= kFloorLifetime ||
      has_backlog(sample, floor_bps_)) {
    floor_bps_ = 0;
  }
  if (probe_ && !has_overflow) {
    review_probe(sample, has_queue);
  } else {
    probe_.reset();
    const bool is_new_series = sample.time - decrease_time_ >= kConfirmationLifetime;
    follow_delay(sample, has_queue);
    if (decrease_time_ == sample.time && has_overflow) {
      confirm_bottleneck(sample.time);
    } else if (decrease_time_ == sample.time && is_new_series &&
               may_assume_bottleneck(sample.time)) {
      confirm_bottleneck(sample.time);  // A surge cannot wait for a probe.
      is_assumed_ = true;
    }
    review_assumption(sample, has_queue, has_jitter);
  }
  update_confirmed_rate(sample);
  previous_samples_ = {previous_samples_.back(), sample};
}

void EgressLimiter::update_confirmed_rate(const Sample& sample) {
  if (!probe_) {
    confirmed_bps_ =
        limit_bps_ == ceiling_bps_
            ? ceiling_bps_
            : std::max(confirmed_bps_,
                       kDecreaseFactor * std::min(limit_bps_, history_.compute_peak_bps()));
  }
  is_provisional_ =
      probe_ ||
      (limit_bps_ < confirmed_bps_ && sample.time - confirmation_time_ >= kConfirmationLifetime &&
       history_.compute_mean_bps() < kMinSheddingUtilization * confirmed_bps_);
  // Decreases that were never confirmed must not slow the limit's rise in a later surge.
  if (confirmed_bps_ == ceiling_bps_ && sample.time - decrease_time_ >= kConfirmationLifetime) {
    decrease_count_ = 1;
  } else if (is_provisional_ && !probe_ && sample.time - idle_time_ >= kProbeWaitDuration &&
             sample.viewer_queue_delay >= kProbeQueueDelay) {
    start_probe(sample);
  }
}

// A short queue drops packets. A long one keeps growing, while viewers' bytes accumulate.
bool EgressLimiter::is_overflowing(const Sample& sample) const {
  const auto has_grown = [](const Sample& first, const Sample& second) {
    return first.uplink_delay && second.uplink_delay > *first.uplink_delay + kMinDelayGrowth;
  };
  return sample.loss_ratio >= kOverflowLossRatio ||
         (sample.uplink_delay > kOverflowDelay &&
          has_grown(previous_samples_.front(), previous_samples_.back()) &&
          has_grown(previous_samples_.back(), sample) &&
          has_backlog(sample, history_.compute_peak_bps()));
}

bool EgressLimiter::may_assume_bottleneck(MonotonicTime now) const {
  return floor_bps_ == 0 && now - unloaded_delay_times_.front() >= kConfirmationLifetime &&
         history_.is_demand_rising();
}

// The uplink carries the viewers' peak rate, unless it has just become slower. So a queue can only
// consist of bits to peers, bits that waited in the sockets, and what the limit allows above that.
bool EgressLimiter::detect_recurring_jitter(const Sample& sample) {
  const auto& [baseline, previous] = previous_samples_;
  if (!is_assumed_ || !sample.uplink_delay || !previous.uplink_delay) return false;
  const Duration step = *sample.uplink_delay - *previous.uplink_delay;
  if (previous.uplink_delay > kMaxUplinkDelay || step <= kFirstDecreaseDelay) return false;
  const double peak_bps = history_.compute_viewer_peak_bps();
  const double max_queued_bits =
      sample.peer_bits_total - baseline.peer_bits_total + previous.unacknowledged_viewer_bits +
      std::max(limit_bps_ - peak_bps, 0.0) * to_seconds(sample.time - previous.time);
  const bool is_jitter = max_queued_bits < peak_bps * to_seconds(step);
  const MonotonicTime last_time =
      std::exchange(jitter_time_, is_jitter ? sample.time : kDistantPast);
  return is_jitter && sample.time - last_time < kMaxJitterInterval;
}

void EgressLimiter::review_assumption(const Sample& sample, bool has_queue, bool has_jitter) {
  const Sample& baseline = previous_samples_.front();
  if (has_queue && sample.viewer_bits_total == baseline.viewer_bits_total &&
      baseline.unacknowledged_viewer_bits == 0) {
    unloaded_delay_times_ = {unloaded_delay_times_.back(), sample.time};
  }
  const double peak_bps = history_.compute_peak_bps();
  const Sample& previous = previous_samples_.back();
  // The bits that the delay itself keeps in flight are no backlog.
  const double backlog_bits =
      std::max(previous.unacknowledged_viewer_bits - limit_bps_ * to_seconds(queue_delay_), 0.0);
  const bool is_idle =
      count_bits(previous, sample) + backlog_bits <
      kMaxIdleShare * history_.compute_viewer_peak_bps() * to_seconds(sample.time - previous.time);
  idle_delay_count_ =
      has_queue && is_idle && queue_delay_ < kMaxExternalDelay ? idle_delay_count_ + 1 : 0;
  if (sample.loss_ratio >= kOverflowLossRatio) {
    is_assumed_ = false;
    idle_delay_count_ = 0;
  }
  const bool is_refuted = idle_delay_count_ >= kIdleDelayCount || (is_assumed_ && has_jitter);
  if (is_assumed_ && (is_refuted || sample.time - decrease_time_ >= kDecreaseLifetime)) {
    is_assumed_ = false;
    confirmed_bps_ = ceiling_bps_;
    confirmation_time_ = kDistantPast;
  }
  if (!is_refuted || confirmed_bps_ < ceiling_bps_) return;
  floor_bps_ = std::max(floor_bps_, kDecreaseFactor * peak_bps);
  floor_time_ = sample.time;
  limit_bps_ = std::clamp(floor_bps_, limit_bps_, ceiling_bps_);
}

void EgressLimiter::start_probe(const Sample& sample) {
  const double peak_bps = history_.compute_peak_bps();
  const Duration duration = std::min(kMinProbeDuration + queue_delay_, kMaxProbeDuration);
  probe_ = Probe{sample, sample.time + duration, peak_bps};
  limit_bps_ = std::min(kProbeFactor * std::max(peak_bps, limit_bps_), confirmed_bps_);
  is_draining_ = false;
}

void EgressLimiter::review_probe(const Sample& sample, bool has_queue) {
  probe_->has_queue |= has_queue;
  if (has_queue) queue_time_ = sample.time;
  if (sample.time < probe_->deadline) return;
  const Probe probe = *std::exchange(probe_, std::nullopt);
  const double peak_bps = history_.compute_peak_bps(probe.start.time);
  const double undelivered_bits =
      sample.unacknowledged_viewer_bits - probe.start.unacknowledged_viewer_bits;
  const double mean_bps = (count_bits(probe.start, sample) - undelivered_bits) /
                          to_seconds(sample.time - probe.start.time);
  const double proven_bps = std::max(peak_bps, probe.previous_peak_bps);
  episode_baseline_ = sample;
  if (probe.has_queue) limit_bps_ = std::min(limit_bps_, proven_bps);
  if (probe.has_queue && peak_bps < kMinPeakGain * probe.previous_peak_bps &&
      mean_bps < kMinProbeGain * probe.previous_peak_bps &&
      undelivered_bits > kMaxUndeliveredShare * count_bits(probe.start, sample)) {
    limit_bps_ = std::max(kDecreaseFactor * std::min(limit_bps_, mean_bps),
                          std::min(kMinLimitBps, ceiling_bps_));
    increase_count_ = 0;
    return confirm_bottleneck(sample.time);
  }
  floor_bps_ = kDecreaseFactor * proven_bps;
  floor_time_ = sample.time;
  if (confirmed_bps_ == ceiling_bps_) decrease_count_ = 1;
}

void EgressLimiter::confirm_bottleneck(MonotonicTime now) {
  confirmed_bps_ = limit_bps_;
  confirmation_time_ = now;
  is_assumed_ = false;
  floor_bps_ = 0;
}

void EgressLimiter::follow_delay(const Sample& sample, bool has_queue) {
  if (has_queue) {
    if (sample.time - std::exchange(queue_time_, sample.time) > kEpisodeGap) {
      episode_baseline_ = previous_samples_.front();  // One sample may be a peer's burst.
    } else {
      decrease_limit(sample, *sample.uplink_delay);
    }
    queue_delay_ = *sample.uplink_delay;
  } else if (sample.uplink_delay && std::exchange(is_draining_, false)) {
    // The queue is gone, so the uplink has carried the episode's bits. The limit fell below their
    // rate only to drain it.
    limit_bps_ =
        std::clamp(kDecreaseFactor * compute_episode_bps(sample), limit_bps_, ceiling_bps_);
  } else if (sample.are_viewers_waiting && limit_bps_ < ceiling_bps_) {
    const double increase = kIncreaseStep * ++increase_count_ / (decrease_count_ * decrease_count_);
    limit_bps_ = std::min(limit_bps_ * (1 + std::min(increase, kMaxIncrease)), ceiling_bps_);
  }
}

bool EgressLimiter::is_delay_external() const {
  return queue_time_ == previous_samples_.back().time &&
         queue_time_ - episode_baseline_.time >= kMaxEpisodeDuration;
}

void EgressLimiter::decrease_limit(const Sample& sample, Duration delay) {
  const double viewer_bits = sample.viewer_bits_total - episode_baseline_.viewer_bits_total;
  if (viewer_bits <= kMinViewerShare * count_bits(episode_baseline_, sample)) return;
  if (sample.time - decrease_time_ >= kDecreaseLifetime) decrease_count_ = 0;
  decrease_count_ = std::min(decrease_count_ + 1, kMaxDecreaseCount);
  const double peak_bps = history_.compute_peak_bps();
  const bool is_proven = sample.time - confirmation_time_ < kConfirmationLifetime ||
                         is_overflowing(sample) || has_backlog(sample, peak_bps);
  const double min_limit_bps = std::min(
      std::max({kMinLimitBps, floor_bps_, is_proven ? 0 : kMinPeakShare * peak_bps}), limit_bps_);
  // The uplink has not yet carried all of these bits.
  limit_bps_ = std::min(limit_bps_, compute_episode_bps(sample));
  if (delay > kDecreaseFactor * queue_delay_)
    limit_bps_ *= kDecreaseFactor;  // It drains too slowly.
  limit_bps_ = std::max(limit_bps_, min_limit_bps);
  decrease_time_ = sample.time;
  increase_count_ = 0;
  is_draining_ = true;
}

double EgressLimiter::compute_episode_bps(const Sample& sample) const {
  return count_bits(episode_baseline_, sample) / to_seconds(sample.time - episode_baseline_.time);
}

}  // namespace vmesh::delivery
