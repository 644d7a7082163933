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

}  // namespace

void EgressLimiter::add_sample(const Sample& sample) {
  const bool has_decreased = sample.time - decrease_time_ < kDecreaseLifetime;
  if (sample.uplink_delay > (has_decreased ? kMaxUplinkDelay : kFirstDecreaseDelay)) {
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
  previous_samples_ = {previous_samples_.back(), sample};
}

bool EgressLimiter::is_delay_external() const {
  return queue_time_ == previous_samples_.back().time &&
         queue_time_ - episode_baseline_.time >= kMaxEpisodeDuration;
}

void EgressLimiter::decrease_limit(const Sample& sample, Duration delay) {
  const double viewer_bits = sample.viewer_bits_total - episode_baseline_.viewer_bits_total;
  const double bits = viewer_bits + sample.peer_bits_total - episode_baseline_.peer_bits_total;
  if (viewer_bits <= kMinViewerShare * bits) return;
  if (sample.time - decrease_time_ >= kDecreaseLifetime) decrease_count_ = 0;
  decrease_count_ = std::min(decrease_count_ + 1, kMaxDecreaseCount);
  // The uplink has not yet carried all of these bits.
  limit_bps_ = std::min(limit_bps_, compute_episode_bps(sample));
  if (delay > kDecreaseFactor * queue_delay_)
    limit_bps_ *= kDecreaseFactor;  // It drains too slowly.
  limit_bps_ = std::max(limit_bps_, std::min(kMinLimitBps, ceiling_bps_));
  decrease_time_ = sample.time;
  increase_count_ = 0;
  is_draining_ = true;
}

double EgressLimiter::compute_episode_bps(const Sample& sample) const {
  const double bits = sample.viewer_bits_total - episode_baseline_.viewer_bits_total +
                      sample.peer_bits_total - episode_baseline_.peer_bits_total;
  return bits / to_seconds(sample.time - episode_baseline_.time);
}

}  // namespace vmesh::delivery
